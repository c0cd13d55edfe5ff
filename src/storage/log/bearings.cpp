#include "storage/log/bearings.hpp"

namespace halvard::log {

void Bearings::take() {
  if (listed_ || listing_.waiting()) return;
  const auto on_values = [this](const std::optional<std::vector<MetaValue>>& values) {
    if (!values) return;
    listed_.emplace();
    for (const MetaValue& value : *values) {
      const std::optional<View> view = load_view(value.value);
      // No chain is known to be as new as one that cannot be read.
      note(view ? view->chain
                : Chain{.stream = value.key.substr(kChainPrefix.size()),
                        .version = UINT64_MAX,
                        .claimed = Epoch::max()});
    }
  };
  listing_ = env_.meta().list_latest(std::string(kChainPrefix), on_values);
}

void Bearings::note(const Chain& chain) {
  if (listed_)
    listed_->insert({chain.stream, {.version = chain.version, .claimed = chain.claimed}});
}

bool Bearings::cover(const Chain& chain) const {
  if (!listed_) return false;
  const auto found = listed_->find(chain.stream);
  return found == listed_->end() || !found->second.newer_than(chain);
}

}  // namespace halvard::log
