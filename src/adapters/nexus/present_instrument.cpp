#include "adapters/nexus/present_instrument.hpp"

#include "base/error.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/parts.hpp"
#include "model/instrument/revision.hpp"
#include "sdk/client/api.hpp"

namespace halvard::nexus {

Instrument present_instrument(const cluster::Cluster& cluster, const std::string& name,
                              const Note& note) {
  const Instrument& first = cluster.facility.instrument(name);
  nlohmann::json described;
  uint32_t makeup = 0;
  try {
    client::Api api(client::access_to(cluster, name), name);
    described = api.get("/description");
    makeup = api.get("").value("makeup", 0U);
  } catch (const Error& error) {
    note(
        fmt::format("changes to the description of {} are not known, so it is taken from "
                    "client.toml: {}",
                    name, error.what()));
    return cluster.instrument_to_send(name);
  }
  Parts parts;
  for (const auto& [part_name, keys] : described.at("parts").items()) {
    Part& part = parts[part_name];
    if (keys.is_null()) continue;
    part.keys = "\n";
    for (const auto& [key, value] : keys.items()) {
      // Numbers, texts and lists are written alike in JSON and TOML.
      part.keys += fmt::format("{} = {}\n", key, value.dump());
      if (key == PartName(part_name).kind->file_key) part.table.emplace();
    }
  }
  return without_absent_sources(with_parts(first.under(makeup), parts));
}

}  // namespace halvard::nexus
