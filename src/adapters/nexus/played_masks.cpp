#include "adapters/nexus/played_masks.hpp"

#include <algorithm>

#include "adapters/nexus/id_ranges.hpp"
#include "base/error.hpp"
#include "model/instrument/pixels.hpp"
#include "model/instrument/validate.hpp"

namespace halvard::nexus {

MaskPlan plan_masks(const Instrument& instrument, const Recording& recording,
                    const ReplayOptions& options, const std::vector<uint32_t>& absent_banks) {
  MaskPlan plan;
  std::vector<uint32_t> lasting;
  if (!options.ignore_masks) {
    plan = recording.passing_masks;
    lasting = pixel_ids({.ids = BankIds(recording.mask)});
    map_to_detectors(recording.spectra, lasting);
    if (!recording.spectra.empty()) std::erase(lasting, UINT32_MAX);
  }
  for (const uint32_t bank : absent_banks)
    std::ranges::copy(pixel_ids(instrument.banks[bank]), std::back_inserter(lasting));
  const std::vector<PixelRange> throughout = normalise(ranges_of(lasting));
  const PixelMap pixels(instrument);
  plan.try_emplace(0);
  for (auto& [id, mask] : plan) {
    mask.insert(mask.end(), throughout.begin(), throughout.end());
    // An order may name only ranges that have a pixel.
    std::erase_if(mask, [&](const PixelRange& range) { return pixels.within(range).empty(); });
  }
  if (std::ranges::all_of(plan, [](const auto& step) { return step.second.empty(); })) return {};
  return plan;
}

PlayedMasks::PlayedMasks(const MaskPlan& plan, const PresentMasks& own)
    : own_(normalise(own.mask)), present_(own_), version_(own.version) {
  const std::vector<PixelRange>* before = &own_;
  for (const auto& [id, added] : plan) {
    std::vector<PixelRange> mask = own_;
    mask.insert(mask.end(), added.begin(), added.end());
    mask = normalise(std::move(mask));
    if (mask.size() > kMaxRanges) {
      throw Error(
          "with the file's, the mask would have {} ranges, and the limit is {}; --ignore-masks "
          "counts every pixel and pulse",
          mask.size(), kMaxRanges);
    }
    if (mask != *before) before = &(changes_[id] = std::move(mask));
  }
}

std::optional<Command> PlayedMasks::order_to_restore() const {
  return present_ == own_ ? std::nullopt : std::optional(order(own_));
}

void PlayedMasks::note_obeyed(const Command& order) {
  present_ = order.mask;
  ++version_;
}

Command PlayedMasks::order(const std::vector<PixelRange>& mask) const {
  return {.kind = Command::Kind::kSetMask, .mask = mask, .if_version = version_};
}

}  // namespace halvard::nexus
