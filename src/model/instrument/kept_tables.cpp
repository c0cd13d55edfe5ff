#include "model/instrument/kept_tables.hpp"

#include <algorithm>
#include <fstream>
#include <optional>
#include <sstream>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/pixel_file.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard {
namespace {

namespace fs = std::filesystem;

std::string copy_name(TableRules rules, uint64_t sum) {
  return fmt::format("pixels{}-{:016x}.csv", rules == TableRules::kVersion1 ? "" : "2", sum);
}

/// One bank's use of one table.
struct TableUse {
  /// Its path in the description.
  std::string* entry = nullptr;
  fs::path original;
  uint64_t sum = 0;
  /// Why the current rules refuse it.
  std::optional<std::string> refusal;
  /// Whether they give the values that version 1 gives.
  bool reads_alike = false;
};

template <class Read>
TableUse examine(toml::value<std::string>& entry, const fs::path& original, Read read) {
  std::ostringstream content;
  if (!(content << std::ifstream(original).rdbuf()))
    fail_at(entry, fmt::format("cannot read {}", original.string()));
  TableUse use{&entry.get(), original, checksum(Bytes::copy_of(content.view()).span())};
  bool accepted = false;
  try {
    const auto values = read(TableRules::kCurrent);
    accepted = true;
    use.reads_alike = values == read(TableRules::kVersion1);
  } catch (const Error& error) {
    if (!accepted) use.refusal = error.what();
  }
  return use;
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
      use.refusal.value_or(use.original.string() +
                           ": an azimuth is not applied, or a unit is taken for a heading"),
      instrument);
}

}  // namespace

TableRules rules_of(const fs::path& table) {
  const std::string name = table.filename();
  const uint64_t sum = std::strtoull(name.c_str() + name.find('-') + 1, nullptr, 16);
  return name == copy_name(TableRules::kVersion1, sum) ? TableRules::kVersion1
                                                       : TableRules::kCurrent;
}

std::vector<std::string> keep_pixel_tables(
    toml::table& description, const fs::path& folder,
    const std::function<bool(const toml::table&)>& has_data) {
  const Instrument instrument = load_instrument(description);
  const std::vector<TableUse> uses = examine_all(description, instrument);
  std::optional<std::string> refusal;
  for (const TableUse& use : uses) {
    *use.entry = fs::absolute(folder / copy_name(TableRules::kVersion1, use.sum));
    if (!refusal) refusal = use.refusal;
  }
  if (!refusal) refusal = check_reach(instrument);
  const bool recorded =
      (refusal || !std::ranges::all_of(uses, &TableUse::reads_alike)) && has_data(description);
  if (refusal && !recorded) throw Error("{}", *refusal);

  std::vector<std::string> problems;
  for (const TableUse& use : uses) {
    if (!use.reads_alike && recorded) {
      problems.push_back(problem_with(use, instrument.name));
    } else if (!use.reads_alike) {
      *use.entry = fs::absolute(folder / copy_name(TableRules::kCurrent, use.sum));
    }
    make_copy(use);
  }
  return problems;
}

}  // namespace halvard
