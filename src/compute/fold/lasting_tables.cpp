#include "compute/fold/lasting_tables.hpp"

#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {

const PixelMap& LastingTables::pixels_of(SourceIndex source, uint32_t makeup) {
  const Instrument& made = first_.under(makeup);
  return pixels_.try_emplace({source, makeup}, made, made.sources[source].banks).first->second;
}

Instrument LastingTables::described(SourceIndex source, const Revision& revision) {
  require_makeups(first_, revision.parts);
  Instrument instrument = revised(first_, revision.parts);
  for (const uint32_t bank : instrument.sources[source].banks) {
    const std::string& name = instrument.banks[bank].name;
    const auto fill = [&](TableSource& table, std::map<std::string, Bytes>& known, auto read) {
      if (!table || table.values) return;
      if (!known.contains(name)) known[name] = read(first_.under(instrument.makeup), bank);
      table.values = known[name];
    };
    fill(instrument.banks[bank].placement.positions, positions_, position_table);
    fill(instrument.banks[bank].calibration.table, difcs_, difc_table);
    fill(instrument.banks[bank].groups, groups_, group_table);
  }
  return instrument;
}

LastingTables::Edges LastingTables::edges_of(const Axis& axis) {
  std::erase_if(edges_, [](const auto& known) { return known.second.expired(); });
  for (const auto& [known, edges] : edges_) {
    if (known == axis) return edges.lock();
  }
  Edges edges = std::make_shared<const std::vector<double>>(bin_edges(axis));
  edges_.emplace_back(axis, edges);
  return edges;
}

}  // namespace halvard
