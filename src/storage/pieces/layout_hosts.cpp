#include "storage/pieces/layout_hosts.hpp"

#include <algorithm>
#include <ranges>

namespace halvard::pieces {

Address folding_host(const log::Roster& roster, const std::string& stream, uint32_t count,
                     Share share) {
  const auto layout = roster.layouts.find(stream);
  if (layout == roster.layouts.end() || layout->second.shares != count) return {};
  const std::vector<FoldingHost>& runs = layout->second.folding;
  const auto after = std::ranges::upper_bound(runs, share, {}, &FoldingHost::first_share);
  return after == runs.begin() ? Address() : std::prev(after)->host;
}

// A record names first those that have signed, and then those that the piece was only sent to.
std::vector<Address> passed_over(const log::Roster& roster, const std::string& stream,
                                 std::span<const Listed> pieces) {
  std::vector<Address> hosts;
  const auto found = roster.layouts.find(stream);
  if (found == roster.layouts.end()) return hosts;
  const Layout& layout = found->second;
  for (size_t stripe = 0; stripe < std::min(pieces.size(), layout.stripes.size()); ++stripe) {
    for (const Address& keeper : layout.stripes[stripe].keepers | std::views::take(layout.copies)) {
      const auto is_keeper = [&](uint16_t number) {
        return number < roster.logs.size() && roster.logs[number] == keeper;
      };
      if (std::ranges::none_of(pieces[stripe].keepers | std::views::take(layout.copies), is_keeper))
        hosts.push_back(keeper);
    }
  }
  return hosts;
}

}  // namespace halvard::pieces
