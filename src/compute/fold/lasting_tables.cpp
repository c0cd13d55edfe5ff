#include "compute/fold/lasting_tables.hpp"

#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/revision.hpp"

namespace halvard {

const PixelMap& LastingTables::pixels_of(SourceIndex source) {
  return pixels_.try_emplace(source, first_, first_.sources[source].banks).first->second;
}

Instrument LastingTables::described(SourceIndex source, const Revision& revision) {
  Instrument instrument = revised(first_, revision.parts);
  for (const uint32_t bank : first_.sources[source].banks) {
    const auto fill = [&](TableSource& table, std::map<uint32_t, Bytes>& known, auto read) {
      if (!table || table.values) return;
      if (!known.contains(bank)) known[bank] = read(first_, bank);
      table.values = known[bank];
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
