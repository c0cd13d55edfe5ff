#include "model/instrument/load_banks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "model/instrument/parts.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/validate.hpp"

namespace halvard {
namespace {

constexpr uint32_t kMaxId = std::numeric_limits<uint32_t>::max();
constexpr double kMaxDifc = 1e7;

uint32_t id_in(const toml::node& node, std::string_view key) {
  const auto* id = node.as_integer();
  if (id == nullptr || id->get() < 0 || id->get() > kMaxId) {
    fail_at(node,
            fmt::format("'{}' holds ids from 0 to {}, singly or as [first, last]", key, kMaxId));
  }
  return static_cast<uint32_t>(id->get());
}

IdOrder load_id_order(const StrictTable& table) {
  const bool alternating = table.flag("alternating", false);
  if (!table.has("id_order")) return {.alternating = alternating};
  for (const IdOrder order : kIdOrders) {
    if (order.alternating == alternating &&
        std::ranges::equal(order.words(), table.texts("id_order")))
      return order;
  }
  table.fail("id_order",
             "'id_order' is the direction in which ids run, and then that to the next line: "
             R"(one of "left" and "right", and one of "up" and "down")");
}

std::vector<PixelRange> load_ids(const StrictTable& table, const Bank& bank) {
  if (table.has("ids") == table.has("first_id")) {
    table.fail("ids", fmt::format("bank '{}' needs either 'first_id' or 'ids'", bank.name));
  }
  if (table.has("ids")) {
    if (table.has("row_stride")) table.fail("row_stride", "'row_stride' goes with 'first_id'");
    std::vector<PixelRange> ids = load_ranges(table, "ids");
    uint64_t count = 0;
    for (const PixelRange& range : ids) count += uint64_t{range.last} - range.first + 1;
    if (count == bank.pixels()) return ids;
    table.fail("ids", fmt::format("bank '{}' has {} x {} = {} pixels, but {} ids", bank.name,
                                  bank.width, bank.height, bank.pixels(), count));
  }
  const uint32_t first = table.count("first_id", 0, kMaxId);
  const uint32_t lines = bank.grid().lines();
  const uint32_t length = bank.grid().line_length();
  const uint32_t stride = table.count("row_stride", length, kMaxId, length);
  if (first + uint64_t{stride} * (lines - 1) + length - 1 > kMaxId) {
    table.fail("first_id", fmt::format("the ids of bank '{}' run past {}", bank.name, kMaxId));
  }
  if (stride == length) return {{first, first + bank.pixels() - 1}};
  std::vector<PixelRange> ids;
  for (uint32_t line = 0; line < lines; ++line) {
    ids.push_back({first + line * stride, first + line * stride + length - 1});
  }
  return ids;
}

Position load_position(const StrictTable& table, std::string_view key) {
  const std::vector<double> values = table.numbers(key, 3, -kMaxDistanceM, kMaxDistanceM);
  return {values[0], values[1], values[2]};
}

void forbid_with(const StrictTable& table, std::string_view key,
                 std::initializer_list<const char*> others) {
  for (const char* other : others) {
    if (table.has(other)) table.fail(other, fmt::format("'{}' cannot go with '{}'", other, key));
  }
}

void check_ids_are_distinct(const Instrument& instrument,
                            const std::vector<const toml::table*>& tables) {
  const PixelMap pixels(instrument);
  const auto stretches = pixels.by_id();
  for (size_t next = 1; next < stretches.size(); ++next) {
    if (stretches[next].ids.first > stretches[next - 1].ids.last) continue;
    const auto [one, other] =
        std::minmax(stretches[next - 1].first.bank, stretches[next].first.bank);
    fail_at(*tables[other], fmt::format("pixel id {} is used twice, in bank '{}' and in bank '{}'",
                                        stretches[next].ids.first, instrument.banks[one].name,
                                        instrument.banks[other].name));
  }
}

}  // namespace

double load_distance(const StrictTable& table, std::string_view key) {
  return table.number(key, 1e-3, kMaxDistanceM, 0);
}

Placement load_placement(const StrictTable& table) {
  Placement placement;
  placement.distance_m = load_distance(table, "distance");
  if (table.has("position_file")) {
    forbid_with(
        table, "position_file",
        {"distance", "two_theta", "pixel_height", "first_pixel", "column_step", "row_step"});
    placement.positions.path = table.path("position_file");
  } else if (table.has("first_pixel") || table.has("column_step") || table.has("row_step")) {
    placement.panel = {load_position(table, "first_pixel"), load_position(table, "column_step"),
                       load_position(table, "row_step")};
    forbid_with(table, "first_pixel", {"distance", "two_theta", "pixel_height"});
  } else if (table.has("two_theta") || table.has("pixel_height")) {
    const std::vector<double> angles = table.numbers("two_theta", 2, -180, 180);
    if (!table.has("distance")) table.fail("two_theta", "'two_theta' needs a 'distance'");
    placement.arc = {angles[0], angles[1], table.number("pixel_height", 0, 10, 0)};
  }
  return placement;
}

Calibration load_calibration(const StrictTable& table) {
  Calibration calibration;
  if (table.has("difc_file")) {
    forbid_with(table, "difc_file", {"difc"});
    calibration.table.path = table.path("difc_file");
  } else if (table.has("difc")) {
    const std::vector<double> ends = table.numbers("difc", 2, 1e-3, kMaxDifc);
    calibration.ramp = {ends[0], ends[1]};
  }
  return calibration;
}

double load_pixel_area(const StrictTable& table) {
  if (!table.has("pixel_size")) return 0;
  const std::vector<double> sides = table.numbers("pixel_size", 2, 1e-7, 1);
  return sides[0] * sides[1];
}

TableSource load_groups(const StrictTable& table) {
  return table.has("group_file") ? TableSource{table.path("group_file")} : TableSource();
}

std::vector<PixelRange> load_ranges(const StrictTable& table, std::string_view key) {
  std::vector<PixelRange> ranges;
  for (const toml::node& item : table.array(key)) {
    const toml::array* pair = item.as_array();
    const bool is_pair = pair != nullptr && pair->size() == 2;
    const PixelRange range{id_in(is_pair ? pair->front() : item, key),
                           id_in(is_pair ? pair->back() : item, key)};
    if (range.first > range.last) {
      fail_at(item, fmt::format("the range {} to {} runs backward", range.first, range.last));
    }
    ranges.push_back(range);
  }
  return ranges;
}

const std::vector<std::string_view>& lasting_bank_keys() {
  static const std::vector<std::string_view> kKeys{"name",   "source",   "width",
                                                   "height", "first_id", "row_stride",
                                                   "ids",    "id_order", "alternating"};
  return kKeys;
}

Bank load_bank(const StrictTable& table, const Instrument& instrument) {
  Bank bank{table.name("name"), table.count("width", 1, kMaxPixels),
            table.count("height", 1, kMaxPixels)};
  if (std::ranges::count(instrument.banks, bank.name, &Bank::name) > 0) {
    table.fail("name", fmt::format("two banks are named '{}'", bank.name));
  }
  const uint64_t pixels = uint64_t{bank.width} * bank.height + pixel_count(instrument);
  if (pixels > kMaxPixels) {
    table.fail("width",
               fmt::format("with this bank the instrument has {} pixels, and the limit is {}",
                           pixels, kMaxPixels));
  }
  bank.id_order = load_id_order(table);
  bank.ids = BankIds(load_ids(table, bank));
  bank.placement = load_placement(table);
  bank.calibration = load_calibration(table);
  bank.groups = load_groups(table);
  bank.pixel_area_m2 = load_pixel_area(table);
  return bank;
}

SourceSpec& add_source(Instrument& instrument, const StrictTable& table, std::string_view key,
                       std::string name, SourceKind kind) {
  if (name == "frames" || name == "timing") {
    table.fail(key, fmt::format("the source name '{}' is reserved", name));
  }
  if (instrument.find_source(name))
    table.fail(key, fmt::format("two sources are named '{}'", name));
  if (instrument.sources.size() == kMaxSources) {
    table.fail(key, fmt::format("an instrument has at most {} sources", kMaxSources));
  }
  return instrument.sources.emplace_back(SourceSpec{std::move(name), kind});
}

void load_banks(const StrictTable& description, Instrument& instrument) {
  const std::vector<const toml::table*> tables = description.tables("bank");
  if (tables.empty() || tables.size() > kMaxBanks) {
    description.fail(
        "bank", fmt::format("an instrument needs 1 to {} [[instrument.bank]] tables", kMaxBanks));
  }
  for (const toml::table* entry : tables) {
    const StrictTable table(*entry, with_part_keys("bank", lasting_bank_keys()));
    Bank bank = load_bank(table, instrument);
    const std::string name = table.name("source", bank.name);
    const SourceIndex known = instrument.find_source(name).value_or(kTimingSource);
    SourceSpec& source = known != kTimingSource
                             ? instrument.sources[known]
                             : add_source(instrument, table, "source", name, SourceKind::kDetector);
    source.banks.push_back(static_cast<uint32_t>(instrument.banks.size()));
    instrument.banks.push_back(std::move(bank));
  }
  check_ids_are_distinct(instrument, tables);
  instrument.banks_by_id = BanksById(instrument.banks);
}

}  // namespace halvard
