#pragma once

// The keys of a description that may change, in the groups that change together. The facility
// file, the API, the log and the export all go by this one table.

#include <span>
#include <string_view>
#include <vector>

#include "base/levels.hpp"
#include "model/instrument/instrument.hpp"
#include "model/instrument/strict_table.hpp"

namespace halvard {

/// One part as it is being applied.
struct PartInput {
  /// That of the bank, monitor or sensor.
  std::string_view name;
  const StrictTable& keys;
  /// Only a sensor can be removed. Anything else is then left without its keys.
  bool removed = false;
  std::optional<Bytes> table;
};

struct PartKind {
  std::string_view name;
  /// The `[[instrument.LIST]]` tables that have its keys. Empty for the instrument's own.
  std::string_view list;
  std::vector<std::string_view> keys;
  /// Throws `Error` if the part is wrong.
  void (*apply)(Instrument&, const PartInput&) = nullptr;

  /// Which of `keys` names a pixel file, if one does, and how many values a pixel has in it.
  std::string_view file_key;
  size_t columns = 0;
  double least_value = 0;
  PixelTable (*read_file)(const Instrument&, uint32_t bank) = nullptr;
  /// The kind of part that no longer holds for a bank once this one changes.
  std::string_view outdates;
  /// A pixel may have this many further values, which `least_value` does not bound.
  size_t more_columns = 0;
  /// A description without its keys has no such part. Kinds that are new since 14da856 are so,
  /// since it stored the list of a file's parts.
  bool is_optional = false;
  /// The first format level that has it.
  Level level = kBaseLevel;
};

std::span<const PartKind> part_kinds();

/// `keys`, and those that the parts of `list` have.
std::vector<std::string_view> with_part_keys(std::string_view list,
                                             std::vector<std::string_view> keys);

/// Such as `place/rear`, or `instrument`.
struct PartName {
  /// Throws `Error` if there is no such kind.
  explicit PartName(std::string_view whole);

  const PartKind* kind = nullptr;
  std::string_view name;
};

/// These throw an `Error` that lists the names if there is none.
uint32_t bank_named(const Instrument& instrument, std::string_view name);
SourceSpec& source_named(Instrument& instrument, SourceKind kind, std::string_view name);

Sensor load_sensor(std::string name, const StrictTable& keys);

}  // namespace halvard
