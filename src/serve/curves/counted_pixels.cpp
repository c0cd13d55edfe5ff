#include "serve/curves/counted_pixels.hpp"

#include <fmt/ranges.h>

#include <cstring>

#include "compute/fold/axis_kernel.hpp"
#include "compute/fold/source_layout.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/tzero.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kKeptNotes = 1024;
constexpr size_t kMaxListedGroups = 8;

std::vector<uint32_t> banks_counted(const Instrument& instrument, const Counted& counted) {
  std::vector<uint32_t> banks = banks_of(instrument, counted.spec);
  std::erase_if(banks, [&](uint32_t bank) { return counted.tile.bank.value_or(bank) != bank; });
  return banks;
}

std::vector<PixelRange> ids_counted(const Instrument& first, const Counted& counted) {
  const Instrument& instrument = first.under(counted.spec.makeup);
  const PixelMap pixels(instrument, banks_counted(instrument, counted));
  const std::vector<PixelRange>& region = counted.spec.region;
  std::vector<PixelRange> ids;
  for (const PixelRange& range : region.empty() ? std::vector{PixelRange{0, ~0U}} : region) {
    for (const PixelMap::Stretch& stretch : pixels.within(range)) ids.push_back(stretch.ids);
  }
  return ids;
}

uint64_t size_of_union(std::vector<PixelRange> ranges, const std::vector<PixelRange>& more = {}) {
  ranges.insert(ranges.end(), more.begin(), more.end());
  uint64_t size = 0;
  for (const PixelRange& range : normalise(std::move(ranges)))
    size += 1ULL + range.last - range.first;
  return size;
}

/// The groups that a tile has, and how many of them each of its cells joins.
struct GroupSide {
  uint32_t first = 0;
  uint32_t count = ~0U;
  uint32_t step = ~0U;
};

GroupSide group_side(const Counted& counted, std::optional<size_t> from_last) {
  const Tile& tile = counted.tile;
  if (from_last == 0) return {tile.x, tile.width, tile.step_x};
  if (from_last == 1) return {tile.y, tile.height, tile.step_y};
  if (from_last == 2) {
    return {tile.origin % tile.group_bins / (tile.grid.width * tile.grid.height), tile.layers,
            tile.layers};
  }
  if (tile.is_map) return {};
  return {tile.origin / tile.grid.width + tile.y, tile.height, tile.step_y};
}

std::optional<std::string> note_on_masked(const Instrument& described, const Counted& counted) {
  if (counted.mask.empty()) return std::nullopt;
  const HistogramSpec& spec = counted.spec;
  const std::vector<Axis> axes = spec.axes();
  const auto axis =
      std::ranges::find(axes.rbegin(), axes.rend(), Quantity::kGroup, &Axis::quantity);
  const bool by_table = axis != axes.rend();
  const GroupSide side =
      group_side(counted, by_table ? std::optional<size_t>(axis - axes.rbegin()) : std::nullopt);
  LastingTables tables(described);
  std::optional<AxisKernel> kernel;
  if (by_table) kernel.emplace(described, SourceSpec(), *axis, 1, tables);
  const std::vector<PixelRange> region = normalise(spec.region);
  // By cell, the numbers of its groups.
  std::map<uint32_t, std::set<double>> masked;
  std::set<uint32_t> open;
  for (const uint32_t bank : banks_counted(described, counted)) {
    const Bytes groups = by_table ? group_table(described, bank) : Bytes();
    const std::vector<uint32_t> ids = pixel_ids(described.banks[bank]);
    for (uint32_t at = 0; at < ids.size(); ++at) {
      double number = group_of(described, spec, bank, at) + 1;
      if (by_table) std::memcpy(&number, groups.data() + at * sizeof number, sizeof number);
      const double along = (kernel ? kernel->step_of(number) : number - 1) - side.first;
      if (!(along >= 0 && along < side.count) || !is_covered(region, ids[at])) continue;
      const uint32_t cell = static_cast<uint32_t>(along) / side.step;
      is_covered(counted.mask, ids[at]) ? void(masked[cell].insert(number))
                                        : void(open.insert(cell));
    }
  }
  std::vector<double> numbers;
  for (const auto& [cell, groups] : masked) {
    if (!open.contains(cell)) numbers.insert(numbers.end(), groups.begin(), groups.end());
  }
  if (numbers.empty()) return std::nullopt;
  if (open.empty()) return "Every pixel that it counts is masked, so its zeros are no measurement.";
  const size_t more = numbers.size() - std::min(numbers.size(), kMaxListedGroups);
  numbers.resize(numbers.size() - more);
  return fmt::format(
      "Every pixel of group{} {}{} is masked, so the zeros there are no measurement.",
      numbers.size() > 1 ? "s" : "", fmt::join(numbers, ", "),
      more > 0 ? fmt::format(" and {} more", more) : "");
}

}  // namespace

uint64_t count_unmasked(const Instrument& first, const Counted& counted) {
  return size_of_union(ids_counted(first, counted), counted.mask) - size_of_union(counted.mask);
}

bool share_pixels(const Instrument& first, const Counted& one, const Counted& other) {
  const std::vector<PixelRange> ones = ids_counted(first, one);
  const std::vector<PixelRange> others = ids_counted(first, other);
  return size_of_union(ones, others) < size_of_union(ones) + size_of_union(others);
}

Parts parts_for_notes(const Instrument& first, const Counted& counted) {
  Parts parts = counted.parts;
  std::erase_if(parts, [](const auto& part) { return !part.second.table; });
  if (parts.empty()) return parts;
  const bool of_tzero = passes_over_calibration(revised(first, counted.parts), counted.spec);
  const bool of_groups = !counted.mask.empty() && has_axis(counted.spec, Quantity::kGroup);
  std::erase_if(parts, [&](const auto& part) {
    return !(of_tzero && part.first.starts_with("calibration/")) &&
           !(of_groups && part.first.starts_with("grouping/"));
  });
  return parts;
}

uint64_t layout_key(const Counted& counted) {
  const Tile& tile = counted.tile;
  const std::vector frame{tile.bank.value_or(View::kAll),
                          tile.origin,
                          tile.x,
                          tile.y,
                          tile.width,
                          tile.height,
                          tile.step_x,
                          tile.step_y,
                          tile.layers};
  uint64_t key = 0;
  for (const Bytes& part : {encode(counted.spec), encode(frame), encode(counted.mask),
                            encode(without_values(counted.parts))}) {
    key = checksum(part.span(), key);
  }
  return key;
}

PixelNotes::Found PixelNotes::operator()(const Counted& counted) {
  if (!counted.spec.monitor.empty()) return {};
  const uint64_t key = layout_key(counted);
  {
    const std::lock_guard lock(mutex_);
    if (const auto kept = kept_.find(key); kept != kept_.end()) return kept->second;
  }
  const Instrument described = revised(first_, counted.parts);
  Found found{note_on_tzero(described, counted.spec), note_on_masked(described, counted)};
  const std::lock_guard lock(mutex_);
  if (kept_.size() == kKeptNotes) kept_.clear();
  return kept_[key] = std::move(found);
}

}  // namespace halvard::gateway
