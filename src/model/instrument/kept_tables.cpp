#include "model/instrument/kept_tables.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <optional>
#include <sstream>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/pixel_file.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard {
namespace {

namespace fs = std::filesystem;

constexpr std::array kAllRules{TableRules::kVersion1, TableRules::kVersion2, TableRules::kVersion3,
                               TableRules::kCurrent};

std::string copy_name(TableRules rules, uint64_t sum) {
  constexpr std::array kMarks{"", "2", "3", "4"};
  return fmt::format("pixels{}-{:016x}.csv", kMarks.at(static_cast<size_t>(rules)), sum);
}

/// One bank's use of one table.
struct TableUse {
  /// Its path in the description.
  std::string* entry = nullptr;
  fs::path original;
  uint64_t sum = 0;
  /// Why the current rules refuse it.
  std::optional<std::string> refusal;
  /// For all rules that accept it, the oldest that give the same values.
  std::map<TableRules, TableRules> kept_as;
};

template <class Read>
TableUse examine(toml::value<std::string>& entry, const fs::path& original, Read read) {
  std::ostringstream content;
  if (!(content << std::ifstream(original).rdbuf()))
    fail_at(entry, fmt::format("cannot read {}", original.string()));
  TableUse use{&entry.get(), original, checksum(Bytes::copy_of(content.view()).span())};
  std::map<TableRules, decltype(read(TableRules::kCurrent))> values;
  for (const TableRules rules : kAllRules) {
    try {
      const auto& read_so = values.emplace(rules, read(rules)).first->second;
      use.kept_as[rules] = std::ranges::find_if(values, [&](const auto& older) {
                             return older.second == read_so;
                           })->first;
    } catch (const Error& error) {
      if (rules == TableRules::kCurrent) use.refusal = error.what();
    }
  }
  return use;
}

bool all_accepted(const std::vector<TableUse>& uses, TableRules rules) {
  return std::ranges::all_of(uses,
                             [rules](const TableUse& use) { return use.kept_as.contains(rules); });
}

bool is_read_rightly(const TableUse& use, TableRules rules) {
  return !use.refusal && use.kept_as.at(rules) == use.kept_as.at(TableRules::kCurrent);
}

void name_copies(const std::vector<TableUse>& uses, const fs::path& folder, TableRules rules) {
  for (const TableUse& use : uses)
    *use.entry = fs::absolute(folder / copy_name(use.kept_as.at(rules), use.sum));
}

std::vector<TableUse> examine_all(toml::table& description, const Instrument& instrument) {
  std::vector<TableUse> uses;
  for (uint32_t bank = 0; bank < instrument.banks.size(); ++bank) {
    const auto add = [&](const char* key, const std::string& path, auto read_file) {
      if (path.empty()) return;
      uses.push_back(examine(*description["bank"][bank][key].as_string(), path,
                             [&](TableRules rules) { return read_file(instrument, bank, rules); }));
    };
    add("position_file", instrument.banks[bank].placement.positions.path, read_position_file);
    add("difc_file", instrument.banks[bank].calibration.table.path, read_difc_file);
    add("group_file", instrument.banks[bank].groups.path, read_group_file);
  }
  return uses;
}

void make_copy(const TableUse& use) {
  const fs::path copy = *use.entry;
  std::error_code absent;
  if (fs::file_size(copy, absent) == fs::file_size(use.original)) return;
  fs::create_directories(copy.parent_path());
  fs::copy_file(use.original, copy, fs::copy_options::overwrite_existing);
}

std::string problem_with(const TableUse& use, const std::string& instrument) {
  return fmt::format(
      "{}. It is still read as it was when the data of '{}' was first recorded; correct the "
      "table, and run `halvard reload`.",
      use.refusal.value_or(
          use.original.string() +
          ": an azimuth is not applied, or a unit is taken for a heading, or TZERO is not applied"),
      instrument);
}

}  // namespace

TableRules rules_of(const fs::path& table) {
  const std::string name = table.filename();
  const uint64_t sum = std::strtoull(name.c_str() + name.find('-') + 1, nullptr, 16);
  for (const TableRules rules : kAllRules) {
    if (name == copy_name(rules, sum)) return rules;
  }
  return TableRules::kCurrent;
}

std::vector<std::string> pixel_tables_of(const Instrument& instrument) {
  std::vector<std::string> paths;
  for (const auto& bank : instrument.banks) {
    paths.insert(paths.end(),
                 {bank.placement.positions.path, bank.calibration.table.path, bank.groups.path});
  }
  std::erase(paths, "");
  return paths;
}

std::vector<std::string> keep_pixel_tables(
    toml::table& description, const fs::path& folder,
    const std::function<bool(const toml::table&)>& has_data) {
  const Instrument instrument = load_instrument(description).under(0);
  const std::vector<TableUse> uses = examine_all(description, instrument);
  const auto refused = std::ranges::find_if(uses, [](const auto& use) { return !!use.refusal; });
  const std::optional<std::string> refusal =
      refused != uses.end() ? refused->refusal : std::nullopt;

  const auto recorded_under = [&](TableRules rules) {
    if (!all_accepted(uses, rules)) return false;
    const auto is_right = [rules](const TableUse& use) { return is_read_rightly(use, rules); };
    if (!refusal && std::ranges::all_of(uses, is_right)) return false;
    name_copies(uses, folder, rules);
    // A table that came by a later edit is known by its copy.
    const auto is_kept = [&](const TableUse& use) {
      return is_right(use) || fs::exists(*use.entry);
    };
    return (refused != uses.end() && std::ranges::all_of(uses, is_kept)) || has_data(description);
  };
  const auto* const recorded = std::ranges::find_if(kAllRules, recorded_under);
  if (refusal && recorded == kAllRules.end()) throw Error("{}", *refusal);
  const TableRules rules = recorded == kAllRules.end() ? TableRules::kCurrent : *recorded;
  name_copies(uses, folder, rules);

  std::vector<std::string> problems;
  for (const TableUse& use : uses) {
    if (!is_read_rightly(use, rules)) problems.push_back(problem_with(use, instrument.name));
    make_copy(use);
  }
  return problems;
}

}  // namespace halvard
