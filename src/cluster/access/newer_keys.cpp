#include "cluster/access/newer_keys.hpp"

#include <fmt/core.h>

#include <map>

#include "model/instrument/makeup.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::cluster {
namespace {

/// No instrument's name has a space.
constexpr const char* kNewerKeys = "newer keys";

/// The file's tables that may have newer keys, by the names under which those are set apart.
std::map<std::string, toml::table*> homes_of_keys(toml::table& file) {
  std::map<std::string, toml::table*> homes{{"cluster", file["cluster"].as_table()},
                                            {"the cluster at level 4", file["cluster"].as_table()}};
  for (size_t index = 0; toml::table* instrument = file["instrument"][index].as_table(); ++index) {
    const std::string name = (*instrument)["name"].value_or("");
    homes["instrument " + name] = instrument;
    homes["parts of " + name] = file["client"]["sensors"][name].as_table();
    // Release 0.4.0 puts back all that is under the names above, so what it lacks has others.
    homes["level 4 of " + name] = instrument;
    for (size_t at = 0; toml::table* bank = (*instrument)["bank"][at].as_table(); ++at)
      homes[fmt::format("bank {} {}", name, at)] = bank;
  }
  return homes;
}

toml::table& table_within(toml::table& outer, std::string_view key) {
  return *outer.emplace<toml::table>(key).first->second.as_table();
}

}  // namespace

void set_newer_keys_apart(toml::table& file, const Facility& facility) {
  std::map<std::string, toml::table*> homes = homes_of_keys(file);
  toml::table newer;
  const auto set_apart = [&](const std::string& name, const std::string& key) {
    toml::table* home = homes[name];
    if (home == nullptr || !home->contains(key)) return false;
    table_within(newer, name).insert(key, *home->get(key));
    home->erase(key);
    return true;
  };
  set_apart("cluster", "archive_term_entries");
  set_apart("the cluster at level 4", "piece_copies");
  set_apart("the cluster at level 4", "sign_on");
  for (const auto& [name, home] : homes) {
    if (name.starts_with("bank ")) set_apart(name, "pixel_size");
  }
  for (const Instrument& instrument : facility.instruments) {
    for (const char* key : {"pulse_clock_lead_s", "pulse_hz_tolerance_ppm", "emission_delay_us",
                            "after_export", "after_export_stores"})
      set_apart("level 4 of " + instrument.name, key);
    const auto is_newer = [](const HistogramSpec& spec) {
      return check_level_for(spec, kLevel4 - 1).has_value();
    };
    if (std::ranges::any_of(instrument.under(0).settings.histograms, is_newer))
      set_apart("level 4 of " + instrument.name, "histogram");
    if (!set_apart("instrument " + instrument.name, kMakeupsKey)) continue;
    // These, and the parts, may name sources that the first description lacks.
    for (const char* key : {"shares", "shares_timing_clock", "silence_limit_s"})
      set_apart("instrument " + instrument.name, key);
    const std::string parts = "parts of " + instrument.name;
    if (homes[parts] == nullptr) continue;
    for (const auto& [key, keys] : toml::table(*homes[parts])) {
      const std::string part(key.str());
      if (!has_subject(instrument.under(0), part, {keys.value_or("")})) set_apart(parts, part);
    }
  }
  if (!newer.empty())
    table_within(table_within(file, "client"), "sensors").insert(kNewerKeys, std::move(newer));
}

void put_newer_keys_back(toml::table& file) {
  const auto sensors = file["client"]["sensors"];
  if (!sensors[kNewerKeys]) return;
  for (const auto& [name, home] : homes_of_keys(file)) {
    const toml::table* newer = sensors[kNewerKeys][name].as_table();
    if (home == nullptr || newer == nullptr) continue;
    for (const auto& [key, value] : *newer) home->insert(key, value);
  }
  sensors.as_table()->erase(kNewerKeys);
}

}  // namespace halvard::cluster
