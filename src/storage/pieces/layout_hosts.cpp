#include "storage/pieces/layout_hosts.hpp"

#include <algorithm>

namespace halvard::pieces {

Address folding_host(const log::Roster& roster, const std::string& stream, uint32_t count,
                     Share share) {
  const auto layout = roster.layouts.find(stream);
  if (layout == roster.layouts.end() || layout->second.shares != count) return {};
  const std::vector<FoldingHost>& runs = layout->second.folding;
  const auto after = std::ranges::upper_bound(runs, share, {}, &FoldingHost::first_share);
  return after == runs.begin() ? Address() : std::prev(after)->host;
}

}  // namespace halvard::pieces
