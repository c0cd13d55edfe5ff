#include "pipeline/tree/spare_links.hpp"

#include "runtime/durations.hpp"

namespace halvard::tree {

void SpareLinks::keep(Env& env, const Address& child) {
  if (links_.try_emplace(child).second) refill_later(env);
}

std::unique_ptr<Link> SpareLinks::take(Env& env, const Address& child) {
  const auto spare = links_.find(child);
  if (spare == links_.end() || !spare->second) return env.dial(child);
  refill_later(env);
  return std::move(spare->second);
}

void SpareLinks::refill_later(Env& env) {
  if (refilling_.waiting()) return;
  refilling_ = env.after(kRedialInterval, [this, &env] {
    for (auto& [child, link] : links_) {
      if (link) continue;
      link = env.dial(child);
      link->on_message = [](const Message& /*unasked*/) {};
      link->on_close = [this, &env, &spare = link](const std::string& /*reason*/) {
        refill_later(env);
        spare.reset();
      };
    }
  });
}

}  // namespace halvard::tree
