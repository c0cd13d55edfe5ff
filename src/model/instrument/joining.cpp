#include "model/instrument/joining.hpp"

#include "model/instrument/names.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard {

std::vector<Address> ingest_addresses(const Instrument& instrument) {
  std::vector<Address> addresses;
  for (uint32_t index = 0; index < instrument.processes.ingests; ++index) {
    addresses.push_back(address_in(instrument.name, process_name("ingest", index)));
  }
  return addresses;
}

std::vector<std::string> source_names(const Instrument& instrument) {
  std::vector<std::string> names;
  for (const SourceSpec& source : instrument.sources) {
    if (!source.absent) names.push_back(source.name);
  }
  return names;
}

std::optional<std::string> check_source_name(const Instrument& instrument, std::string_view name) {
  if (instrument.find_source(name)) return std::nullopt;
  if (auto cause = check_name(name)) return "that is not a source's name: " + *cause;
  const std::vector<std::string> present = source_names(instrument);
  const std::vector<std::string_view> names(present.begin(), present.end());
  return fmt::format("{} has no source '{}'; {}", instrument.name, name, suggest(name, names));
}

std::optional<std::string> check_may_join(const Instrument& instrument, std::string_view name) {
  if (auto cause = check_source_name(instrument, name)) return cause;
  if (!instrument.sources[*instrument.find_source(name)].absent) return std::nullopt;
  return fmt::format("the source '{}' of {} has been retired", name, instrument.name);
}

}  // namespace halvard
