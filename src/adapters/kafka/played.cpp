#include "adapters/kafka/played.hpp"

#include "model/instrument/makeup.hpp"

namespace halvard::kafka {

std::optional<Instrument> Played::formerly(std::optional<uint32_t> makeup) const {
  if (!makeup || *makeup >= described.makeup) return std::nullopt;
  Instrument former = described.under(*makeup);
  for (SourceSpec& source : former.sources) {
    if (source.kind == SourceKind::kSensors) source.absent = true;
  }
  for (const SourceSpec& source : now.sources) {
    if (source.kind != SourceKind::kSensors) continue;
    const auto index = former.find_source(source.name);
    (index ? former.sources[*index] : former.sources.emplace_back()) = source;
  }
  return without_absent_sources(std::move(former));
}

}  // namespace halvard::kafka
