#pragma once

#include "source/core.hpp"
#include "system/script.hpp"

namespace halvard::system {

/// What one source has been told, over all its lives.
struct Receipts {
  bool joined = false;
  /// How many of its batches are known to be saved.
  size_t saved = 0;
  std::vector<std::string> violations;
};

/// One life of a source. It plays its part of the script from where the log says that it stands.
class Player {
 public:
  /// The script starts once `start` is set. All the references outlive the player.
  Player(Env& env, SourceOptions options, const std::vector<TimedBatch>& batches,
         const std::optional<Instant>& start, Receipts& receipts);

 private:
  void resume(const Standing& standing);
  void play();

  Env& env_;
  const std::vector<TimedBatch>& batches_;
  const std::optional<Instant>& start_;
  Receipts& receipts_;
  size_t first_ = 0;
  size_t next_ = 0;
  std::unique_ptr<SourceCore> core_;
  Pending timer_;
};

}  // namespace halvard::system
