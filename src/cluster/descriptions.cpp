#include "cluster/descriptions.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/bytes.hpp"
#include "cluster/facility_file.hpp"
#include "instrument/load.hpp"
#include "instrument/strict_table.hpp"
#include "shell/files.hpp"

namespace halvard::cluster {
namespace {

namespace fs = std::filesystem;

/// Kept files are named by their content, and their folder differs from host to host.
void drop_folders(toml::node& node) {
  if (toml::array* list = node.as_array()) {
    for (toml::node& item : *list) drop_folders(item);
  } else if (toml::table* table = node.as_table()) {
    for (auto&& [key, value] : *table) {
      if (auto* name = value.as_string(); name != nullptr && key.str().ends_with("_file")) {
        *name = fs::path(name->get()).filename().string();
      }
      drop_folders(value);
    }
  }
}

/// The text of each key that may not change.
std::map<std::string, std::string> fixed_part(toml::table table) {
  static const std::set<std::string_view> kMayChange{"processes", "hosts", "shares", "stand_in",
                                                     "snapshots"};
  drop_folders(table);
  std::map<std::string, std::string> texts;
  for (const auto& [key, value] : table) {
    if (kMayChange.contains(key.str())) continue;
    toml::table alone;
    alone.insert(key, value);
    // As JSON, inline tables and those with headers read alike.
    std::ostringstream text;
    text << toml::json_formatter(alone);
    texts[std::string(key.str())] = std::move(text).str();
  }
  return texts;
}

fs::path kept_description(const toml::table& table, const fs::path& data) {
  return data / "instruments" / (table["name"].value_or(std::string()) + ".toml");
}

std::string shares_of(const toml::table& table) {
  std::vector<std::string> shares;
  for (const SourceSpec& source : load_instrument(table).sources) {
    if (source.shares > 0) shares.push_back(fmt::format("\"{}\" = {}", source.name, source.shares));
  }
  return fmt::format("shares = {{ {} }}", fmt::join(shares, ", "));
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
  std::vector<std::pair<std::string, std::string>> changed;
  std::ranges::set_symmetric_difference(fixed_part(stored), fixed_part(table),
                                        std::back_inserter(changed));
  if (!changed.empty()) {
    refuse(changed.front().first,
           "put it back, or use another instrument name or data directory. "
           "Histograms and masks can be changed while it runs");
  }
  if (const std::string before = shares_of(stored); before != shares_of(table)) {
    refuse("shares", "to change its workers or nodes, keep " + before);
  }
}

}  // namespace

void keep_descriptions(const toml::table& facility, const fs::path& data) {
  shell::make_private_directory(data / "instruments");
  std::map<fs::path, std::string> added;
  for (const toml::node& node : *facility["instrument"].as_array()) {
    const toml::table& table = *node.as_table();
    const fs::path file = kept_description(table, data);
    if (fs::exists(file)) {
      check_same_instrument(parse_toml_file(file), table, data);
    } else {
      added[file] = to_toml(table);
    }
  }
  for (const auto& [file, text] : added) shell::write_private_file(file, text);
}

std::optional<bool> keeps_same_banks(const toml::table& instrument, const fs::path& data) {
  const fs::path file = kept_description(instrument, data);
  if (!fs::exists(file)) return std::nullopt;
  return fixed_part(parse_toml_file(file))["bank"] == fixed_part(instrument)["bank"];
}

uint64_t description_digest(const toml::table& instrument) {
  std::string text = shares_of(instrument);
  for (const auto& [key, value] : fixed_part(instrument)) text += value;
  return checksum(Bytes::copy_of(text).span());
}

std::map<std::string, uint64_t> description_digests(const toml::table& facility) {
  std::map<std::string, uint64_t> digests;
  for (const toml::node& node : *facility["instrument"].as_array()) {
    const toml::table& table = *node.as_table();
    digests[table["name"].value_or(std::string())] = description_digest(table);
  }
  return digests;
}

}  // namespace halvard::cluster
