#pragma once

#include "platform/real_env.hpp"

namespace halvard::shell {

/// These block for about a second at most. Nothing means that no etcd member answered.
inline std::optional<MetaValue> get_key(RealEnv& env, const std::string& key) {
  std::optional<MetaValue> value;
  const Pending asking =
      env.meta().get(key, [&](std::optional<MetaValue> got) { value = std::move(got); });
  env.run_until([&] { return !asking.waiting(); });
  return value;
}

/// Returns whether the key still had the revision of `old`, and is known to hold `value` now.
inline bool swap_key(RealEnv& env, const MetaValue& old, Bytes value) {
  bool swapped = false;
  const Pending asking = env.meta().swap(
      old.key, old.revision, std::move(value),
      [&](const SwapResult& result) { swapped = result.outcome == SwapResult::kSwapped; });
  env.run_until([&] { return !asking.waiting(); });
  return swapped;
}

}  // namespace halvard::shell
