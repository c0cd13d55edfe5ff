#pragma once

#include "pipeline/retention/ages.hpp"
#include "runtime/env.hpp"

namespace halvard::retention {

/// An instrument's `Ages` in etcd. If two processes keep them at once, each goes on from what the
/// other saved, so no time counts twice.
class SavedAges {
 public:
  SavedAges(Env& env, const std::string& instrument) : env_(env), key_("retention/" + instrument) {}

  /// Lets the time since the last call pass. Null until etcd has answered.
  Ages* advance(Pulse published);
  /// In the background, unless it has just done so.
  void save();

 private:
  void take(const MetaValue& saved);

  Env& env_;
  std::string key_;
  std::optional<Ages> ages_;
  Pulse published_;
  int64_t revision_ = 0;
  Instant advanced_at_;
  Pending calling_;
};

}  // namespace halvard::retention
