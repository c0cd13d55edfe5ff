#pragma once

#include "storage/archive/feed.hpp"
#include "storage/blobs/client.hpp"

namespace halvard::archive {

/// The feed of a frame stream. It releases nothing after the newest checkpoint: a root needs those
/// entries to start, and nothing can be written off without a root. A full log cannot wait for a
/// root's next checkpoint, so it then has them made here.
class FramesFeed final : public LogFeed {
 public:
  /// Saves checkpoints until the result is dropped.
  using Checkpointing = std::function<std::shared_ptr<void>()>;

  FramesFeed(Env& env, log::ArchivePort& port, std::string stream, const LogBeside& beside,
             blobs::Client& blobs, std::string checkpoint, Checkpointing checkpointing)
      : LogFeed(port, std::move(stream), beside),
        env_(env),
        blobs_(blobs),
        checkpoint_(std::move(checkpoint)),
        checkpointing_(std::move(checkpointing)) {}

  void release(Offset end) override {
    archived_ = end;
    if (end > covered_ && !asking_.waiting()) ask();
    if (end > covered_ && full()) {
      if (!saving_) {
        moved_at_ = env_.now();
        saving_ = checkpointing_();
      }
      lingering_ = env_.after(kLinger, [this] { saving_.reset(); });
    } else {
      moved_at_ = env_.now();
    }
    LogFeed::release(std::min(end, covered_));
  }

  std::string trouble() const override {
    if (!saving_ || env_.now() - moved_at_ < kAlarmAfter) return {};
    return "The full log keeps its frames, since no checkpoint reaches the log nodes. If their "
           "file systems are full, free some space there.";
  }

 private:
  static constexpr Duration kAlarmAfter = 5s;
  /// A log that is nearly full is full only now and then.
  static constexpr Duration kLinger = 5s;
  static constexpr Duration kAskingPace = 100ms;

  void ask() {
    asking_ = blobs_.newest(checkpoint_, [this](uint64_t version) {
      if (Offset{version} > covered_) moved_at_ = env_.now();
      covered_ = std::max(covered_, Offset{version});
      if (!saving_) return;
      LogFeed::release(std::min(archived_, covered_));
      if (archived_ > covered_) asking_ = env_.after(kAskingPace, [this] { ask(); });
    });
  }

  Env& env_;
  blobs::Client& blobs_;
  std::string checkpoint_;
  Checkpointing checkpointing_;
  Offset archived_;
  Offset covered_;
  /// When it last had no need of a checkpoint, or got one.
  Instant moved_at_;
  Pending asking_;
  std::shared_ptr<void> saving_;
  Pending lingering_;
};

}  // namespace halvard::archive
