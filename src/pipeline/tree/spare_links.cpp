#include "pipeline/tree/spare_links.hpp"

#include <algorithm>

#include "runtime/durations.hpp"

namespace halvard::tree {

void SpareLinks::keep(Env& env, const Address& child, size_t count) {
  while (links_.count(child) < count) {
    links_.emplace(child, nullptr);
    refill_later(env);
  }
}

std::unique_ptr<Link> SpareLinks::take(Env& env, const Address& child) {
  const auto [begin, end] = links_.equal_range(child);
  const auto spare =
      std::find_if(begin, end, [](const auto& one) { return one.second != nullptr; });
  if (spare == end) return env.dial(child);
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
