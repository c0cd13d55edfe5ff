#include "archive/legacies.hpp"

#include <algorithm>

namespace halvard::archive {

std::vector<Legacy> legacies_in(const std::vector<MetaValue>& listed) {
  std::vector<Legacy> legacies;
  for (const MetaValue& stored : listed) {
    if (std::optional<Legacy> legacy = decode<Legacy>(stored.value)) legacies.push_back(*legacy);
  }
  return legacies;
}

void Legacies::refresh(std::function<void()> done) {
  const auto take = [this, done = std::move(done)](std::optional<std::vector<MetaValue>> listed) {
    if (!listed) return done();
    all_ = legacies_in(*listed);
    telling_.clear();
    for (const Legacy& legacy : own_) {
      const std::string key = fmt::format("{}{}/{}", kLegacyPrefix, legacy.stream, legacy.archiver);
      const auto found = std::ranges::find(*listed, key, &MetaValue::key);
      const MetaValue stored = found == listed->end() ? MetaValue() : *found;
      if (stored.value == encode(legacy)) continue;
      telling_.push_back(
          env_.meta().swap(key, stored.revision, encode(legacy), [](const SwapResult&) {}));
    }
    done();
  };
  listing_ = env_.meta().list(std::string(kLegacyPrefix), take);
}

Offset Legacies::end_elsewhere(const std::string& stream) const {
  Offset end;
  for (const Legacy& legacy : all_) {
    if (legacy.stream == stream && legacy.archiver != env_.address()) {
      end = std::max(end, legacy.end);
    }
  }
  return end;
}

}  // namespace halvard::archive
