#include "model/instrument/bank_ids.hpp"

#include <algorithm>

#include "model/instrument/pixels.hpp"

namespace halvard {

const std::vector<PixelRange>& BankIds::ranges() const {
  static const std::vector<PixelRange> kNone;
  return ranges_ ? *ranges_ : kNone;
}

BanksById::BanksById(std::span<const Bank> banks) {
  std::vector<Stretch> stretches;
  for (uint32_t bank = 0; bank < banks.size(); ++bank) {
    for (const PixelRange& ids : normalise(banks[bank].ids.ranges()))
      stretches.push_back({ids, bank});
  }
  std::ranges::sort(stretches, {}, [](const Stretch& one) { return one.ids.first; });
  stretches_ = std::make_shared<const std::vector<Stretch>>(std::move(stretches));
}

std::span<const BanksById::Stretch> BanksById::touching(PixelRange range) const {
  if (!stretches_) return {};
  const auto first = std::ranges::partition_point(
      *stretches_, [range](const Stretch& one) { return one.ids.last < range.first; });
  return {first, std::partition_point(first, stretches_->end(), [range](const Stretch& one) {
            return one.ids.first <= range.last;
          })};
}

}  // namespace halvard
