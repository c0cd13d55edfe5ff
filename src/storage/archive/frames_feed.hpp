#pragma once

#include "storage/archive/feed.hpp"
#include "storage/blobs/client.hpp"

namespace halvard::archive {

/// The feed of a frame stream. While the log has room, it releases nothing after the newest
/// checkpoint: a root needs those entries to start, and nothing can be written off without a root.
class FramesFeed final : public LogFeed {
 public:
  FramesFeed(log::ArchivePort& port, std::string stream, blobs::Client& blobs,
             std::string checkpoint)
      : LogFeed(port, std::move(stream)), blobs_(blobs), checkpoint_(std::move(checkpoint)) {}

  void release(Offset end) override {
    if (end > covered_ && !asking_.waiting()) {
      asking_ = blobs_.newest(checkpoint_, [this](uint64_t version) {
        covered_ = std::max(covered_, Offset{version});
      });
    }
    LogFeed::release(full() ? end : std::min(end, covered_));
  }

 private:
  blobs::Client& blobs_;
  std::string checkpoint_;
  Offset covered_;
  Pending asking_;
};

}  // namespace halvard::archive
