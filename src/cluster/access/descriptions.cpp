#include "cluster/access/descriptions.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <sstream>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "cluster/access/facility_file.hpp"
#include "model/instrument/filed_parts.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/makeup.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/strict_table.hpp"
#include "platform/files.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// They decide no bins.
constexpr auto kProcessKeys = std::to_array<std::string_view>(
    {"processes", "hosts", "shares", "stand_in", "snapshots", "shares_timing_clock",
     "silence_limit_s", "export", "after_export", "after_export_stores", "keep_events_hours",
     "keep_outside_runs_hours", "keep_frames_hours", "keep_free_percent", "quota_gb", "number",
     "pulse_clock_lead_s", "pulse_hz_tolerance_ppm"});

void for_each_pixel_file(toml::table& instrument, const std::function<void(std::string&)>& visit) {
  if (!instrument.contains("bank")) return;
  for (toml::node& bank : *instrument["bank"].as_array()) {
    for (auto&& [key, value] : *bank.as_table()) {
      if (auto* path = value.as_string(); path != nullptr && key.str().ends_with("_file"))
        visit(path->get());
    }
  }
}

/// The text of each key that decides bins.
std::map<std::string, std::string> fixed_part(toml::table table) {
  // Kept files are named by their content, and their folder differs from host to host.
  for_each_pixel_file(table, [](std::string& path) { path = fs::path(path).filename(); });
  std::map<std::string, std::string> texts;
  for (const auto& [key, value] : table) {
    if (std::ranges::count(kProcessKeys, key.str()) > 0 || key == kMakeupsKey ||
        key == kRetiredSourcesKey)
      continue;
    toml::table alone;
    alone.insert(key, value);
    // As JSON, inline tables and those with headers read alike.
    std::ostringstream text;
    text << toml::json_formatter(alone);
    texts[std::string(key.str())] = std::move(text).str();
  }
  return texts;
}

std::string name_of(const toml::table& instrument) {
  return instrument["name"].value_or("");
}

fs::path description_file(const fs::path& folder, const std::string& instrument) {
  return folder / "instruments" / (instrument + ".toml");
}

fs::path applied_file(const fs::path& data, const std::string& instrument) {
  return data / "instruments" / (instrument + ".applied");
}

std::optional<Parts> applied_parts(const fs::path& data, const std::string& instrument) {
  const fs::path file = applied_file(data, instrument);
  if (!fs::exists(file)) return std::nullopt;
  return decode<Parts>(Bytes::copy_of(shell::read_file(file)));
}

std::string shares_of(const toml::table& table) {
  std::vector<std::string> shares;
  const Instrument newest = load_instrument(table);
  for (const SourceSpec& source : newest.under(0).sources) {
    if (source.shares > 0 && !source.absent)
      shares.push_back(fmt::format("\"{}\" = {}", source.name, source.shares));
  }
  return fmt::format("shares = {{ {} }}", fmt::join(shares, ", "));
}

/// The first description as a host's processes get it: with the file's keys that decide no bins.
toml::table with_process_keys(toml::table first, const toml::table& filed) {
  const toml::table* stated = first["shares"].as_table();
  const toml::table first_shares = stated != nullptr ? *stated : toml::table();
  for (const std::string_view key : kProcessKeys) {
    first.erase(key);
    if (const toml::node* value = filed.get(key)) first.insert(key, *value);
  }
  if (makeup_text(first, filed).empty()) return first;
  first.insert(kMakeupsKey, toml::array());
  // A retired source's shares still decide how the others' events are stored.
  const Instrument wanted = load_instrument(filed);
  for (const auto& [source, shares] : first_shares) {
    if (wanted.find_source(source.str())) continue;
    first.insert("shares", toml::table());
    first["shares"].as_table()->insert(source, shares);
  }
  return first;
}

/// Takes the items that the file lacks out of a list of the first description. With `in_both`, it
/// does the reverse too.
template <class Same>
void keep_common(toml::table& first, toml::table& filed, std::string_view key, bool in_both,
                 Same same) {
  const auto keep = [&](toml::table& own, const toml::table& other) {
    toml::array* list = own[key].as_array();
    const toml::array* others = other[key].as_array();
    if (list == nullptr) return;
    for (auto item = list->begin(); item != list->end();) {
      const auto is_same = [&](const toml::node& one) { return same(one, *item); };
      const bool stays = others != nullptr && std::any_of(others->begin(), others->end(), is_same);
      item = stays ? item + 1 : list->erase(item);
    }
    if (list->empty()) own.erase(key);
  };
  keep(first, filed);
  if (in_both) keep(filed, first);
}

/// The first description's order holds whatever the file's is. Both lists have the same names.
void put_in_order_of(const toml::table& first, toml::table& filed, std::string_view key) {
  const toml::array* wanted = first[key].as_array();
  if (wanted == nullptr) return;
  toml::array ordered;
  for (const toml::node& one : *wanted) {
    for (const toml::node& item : *filed[key].as_array()) {
      if (name_of(*item.as_table()) == name_of(*one.as_table()))
        ordered.push_back(*item.as_table());
    }
  }
  filed.insert_or_assign(key, std::move(ordered));
}

/// The keys in which the file contradicts the first description.
std::vector<std::pair<std::string, std::string>> contradictions(toml::table first,
                                                                toml::table filed) {
  const auto by_name = [](const toml::node& one, const toml::node& other) {
    return name_of(*one.as_table()) == name_of(*other.as_table());
  };
  const auto by_value = [](const toml::node& one, const toml::node& other) {
    return toml::node_view(one) == toml::node_view(other);
  };
  const bool remade = !makeup_text(first, filed).empty();
  for (const char* key : {"bank", "monitor"}) {
    keep_common(first, filed, key, true, by_name);
    put_in_order_of(first, filed, key);
  }
  // Those that name what is retired cannot stay in a file.
  for (const char* key : {"histogram", "mask"}) {
    if (remade) keep_common(first, filed, key, false, by_value);
  }
  std::vector<std::pair<std::string, std::string>> changed;
  std::ranges::set_symmetric_difference(fixed_part(without_parts(std::move(first))),
                                        fixed_part(without_parts(std::move(filed))),
                                        std::back_inserter(changed));
  return changed;
}

void check_same_instrument(const toml::table& stored, const toml::table& table,
                           const fs::path& data) {
  const auto refuse = [&](std::string_view key, std::string_view advice) {
    fail_at(
        table.contains(key) ? *table.get(key) : table,
        fmt::format("'{}' of the instrument '{}' contradicts the data in {}, which was saved "
                    "under {}; {}",
                    key, table["name"].value_or(""), data.string(), *stored.source().path, advice));
  };
  if (const auto changed = contradictions(stored, table); !changed.empty()) {
    refuse(changed.front().first,
           "put it back, or use another instrument name or data directory. "
           "Places, calibrations and sensors can be edited, banks and monitors can be added or "
           "taken out, and histograms and masks are changed by commands");
  }
  if (!pieces::has_same_stripes(load_instrument(stored),
                                load_instrument(with_process_keys(stored, table)))) {
    refuse("shares",
           "these workers and nodes would change how a source's events are stored, so keep " +
               shares_of(stored));
  }
}

}  // namespace

bool keeps_description(const fs::path& data, const std::string& instrument) {
  return fs::exists(description_file(data, instrument));
}

Parts Edit::unapplied() const {
  return changed_parts(applied, filed);
}

Edit compare_description(const toml::table& instrument, const fs::path& data) {
  const toml::table first = first_description(data, name_of(instrument));
  check_same_instrument(first, instrument, data);
  Edit edit{name_of(instrument), parts_of(first), parts_of(instrument)};
  if (std::string text = makeup_text(first, instrument); !text.empty())
    edit.filed[kMakeupPart] = {std::move(text)};
  edit.applied = applied_parts(data, edit.instrument).value_or(edit.first);
  if (edit.filed == edit.first && edit.applied == edit.first) return edit;

  read_tables(instrument, edit.filed);
  Parts rewritten = changed_parts(edit.filed, edit.first);
  read_tables(first, rewritten);
  for (auto& [name, part] : edit.filed) {
    if (!edit.first.contains(name)) continue;
    if (rewritten.contains(name) && !same_part(name, rewritten.at(name), part)) continue;
    // Its table may have been saved again, or be shared with a bank that has been edited.
    part.keys = edit.first.at(name).keys;
  }
  edit.unlike_first = changed_parts(edit.first, edit.filed);
  edit.filed = without_values(std::move(edit.filed));

  const Instrument as_first = load_instrument(first);
  Parts asked = edit.unlike_first;
  asked.try_emplace(kMakeupPart);
  if (const auto cause = check_parts(as_first, asked)) {
    fail_at(instrument, fmt::format("{}: {}", edit.instrument, *cause));
  }
  if (const auto cause = check_changed_description(as_first.under(0), load_instrument(instrument)))
    fail_at(instrument, *cause);
  return edit;
}

Differences compare_with_reloads(const Edit& edit, const Revision& ordered) {
  const auto part_in = [](const Parts& parts, const std::string& name) {
    return parts.contains(name) ? parts.at(name) : Part();
  };
  std::set<std::string> names;
  for (const Parts* parts : {&edit.unlike_first, &ordered.filed}) {
    for (const std::string& name : *parts | std::views::keys) names.insert(name);
  }
  Differences differences;
  for (const std::string& name : names) {
    const Part reloaded = part_in(ordered.filed.contains(name) ? ordered.filed : edit.first, name);
    const Part filed = part_in(edit.filed, name);
    const Part applied = part_in(edit.applied, name);
    if (same_part(name, filed, reloaded)) continue;
    // Only a host that has had the newest file can be meant to go back to an earlier one.
    const bool outdated =
        !same_part(name, applied, reloaded) &&
        (same_part(name, applied, filed) ||
         std::ranges::count(ordered.superseded, part_identity(edit.unlike_first, name)) > 0);
    (outdated ? differences.outdated : differences.edited).push_back(name);
  }
  return differences;
}

std::vector<Edit> keep_descriptions(toml::table& facility, const fs::path& data) {
  shell::make_private_directory(data / "instruments");
  std::map<fs::path, std::string> added;
  std::vector<Edit> edits;
  for (toml::node& node : *facility["instrument"].as_array()) {
    toml::table& table = *node.as_table();
    const std::string name = name_of(table);
    if (!keeps_description(data, name)) {
      added[description_file(data, name)] = to_toml(table);
      continue;
    }
    edits.push_back(compare_description(table, data));
    table = description_for_processes(table, data);
  }
  for (const auto& [file, text] : added) shell::write_private_file(file, text);
  return edits;
}

toml::table description_for_processes(const toml::table& instrument, const fs::path& folder) {
  return with_process_keys(first_description(folder, name_of(instrument)), instrument);
}

void keep_makeups(toml::table& facility, const fs::path& data, const std::string& instrument,
                  const std::vector<std::string>& texts) {
  toml::array list;
  for (const std::string& text : texts) list.push_back(text);
  toml::table kept = parse_toml_file(description_file(data, instrument));
  kept.insert_or_assign(kMakeupsKey, list);
  shell::write_private_file(description_file(data, instrument), to_toml(kept));
  for (toml::node& node : *facility["instrument"].as_array()) {
    if (name_of(*node.as_table()) == instrument)
      node.as_table()->insert_or_assign(kMakeupsKey, list);
  }
}

void note_applied(const fs::path& data, const std::string& instrument, const Parts& filed) {
  shell::write_private_file(applied_file(data, instrument), encode(filed).text());
}

void forget_description(const fs::path& data, const std::string& instrument) {
  fs::remove(description_file(data, instrument));
}

toml::table first_description(const fs::path& folder, const std::string& instrument) {
  toml::table table = parse_toml_file(description_file(folder, instrument));
  if (!table["bank"].is_array_of_tables()) fail_at(table, "this description has no banks");
  for_each_pixel_file(table, [&folder](std::string& path) {
    path = fs::absolute(folder / "pixels" / fs::path(path).filename());
  });
  return table;
}

DescriptionFiles read_description_files(const fs::path& folder, const std::string& instrument) {
  DescriptionFiles files{shell::read_file(description_file(folder, instrument))};
  toml::table table = first_description(folder, instrument);
  for_each_pixel_file(table, [&files](const std::string& path) {
    const auto [file, is_new] = files.pixel_files.try_emplace(fs::path(path).filename());
    if (is_new) file->second = shell::read_file(path);
  });
  return files;
}

void write_description_files(const fs::path& folder, const std::string& instrument,
                             const DescriptionFiles& files) {
  for (const char* part : {"pixels", "instruments"}) shell::make_private_directory(folder / part);
  for (const auto& [name, text] : files.pixel_files) {
    shell::write_private_file(folder / "pixels" / fs::path(name).filename(), text);
  }
  shell::write_private_file(description_file(folder, instrument), files.toml);
}

void archive_description(const fs::path& data, const fs::path& archive,
                         const std::string& instrument) {
  const fs::path folder = descriptions_in(archive);
  const auto is_there = [&](const DescriptionFiles& files) {
    try {
      return read_description_files(folder, instrument) == files;
    } catch (const Error&) {
      return false;
    }
  };
  try {
    const DescriptionFiles files = read_description_files(data, instrument);
    if (!is_there(files)) write_description_files(folder, instrument, files);
  } catch (const Error& error) {
    spdlog::warn("the archive lacks the description of {}: {}", instrument, error.what());
  }
}

std::optional<bool> keeps_same_banks(const toml::table& instrument, const fs::path& data) {
  const fs::path file = description_file(data, name_of(instrument));
  if (!fs::exists(file)) return std::nullopt;
  return fixed_part(parse_toml_file(file))["bank"] == fixed_part(instrument)["bank"];
}

uint64_t description_digest(const toml::table& instrument) {
  // Shares may change with the workers, but the stripes that they give never do.
  std::string text;
  const Instrument newest = load_instrument(instrument);
  const std::vector<SourceSpec>& sources = newest.under(0).sources;
  for (SourceIndex source = 0; source < sources.size(); ++source) {
    if (!sources[source].has_events() || sources[source].absent) continue;
    text += fmt::format("{} {};", sources[source].name,
                        fmt::join(pieces::stripe_counts(newest, source), " "));
  }
  for (const auto& [key, value] : fixed_part(instrument)) text += value;
  return checksum(Bytes::copy_of(text).span());
}

std::map<std::string, uint64_t> description_digests(const toml::table& facility) {
  std::map<std::string, uint64_t> digests;
  for (const toml::node& node : *facility["instrument"].as_array()) {
    const toml::table& table = *node.as_table();
    digests[name_of(table)] = description_digest(table);
  }
  return digests;
}

}  // namespace halvard::cluster
