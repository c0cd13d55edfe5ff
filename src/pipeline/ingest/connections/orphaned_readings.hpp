#pragma once

#include <map>
#include <memory>
#include <optional>

#include "pipeline/ingest/stream/writer_finder.hpp"
#include "pipeline/ingest/timeline/timing_feed.hpp"

namespace halvard::ingest {

/// Sees that a stream whose readings wait has a writer to place them, though its source is gone.
/// Every ingest does so, so the readings outlast the one that saved them.
class OrphanedReadings {
 public:
  /// All five outlive it.
  OrphanedReadings(Env& env, log::Client& log, const Instrument& instrument,
                   const TimingView& timing, WriterFinder& writer_finder);

  /// Call it when timing has moved.
  void look_later();

 private:
  struct Watch {
    std::optional<TimingFeed> feed;
    /// The stream's watermark, with its era, while readings wait in it.
    std::optional<Pulse> waits_at;
    std::unique_ptr<WriterFinder::Errand> errand;
  };

  /// Finds a writer for each stream that has yet to place the pulses before `due`.
  void adopt(Pulse due);

  Env& env_;
  const TimingView& timing_;
  WriterFinder& writer_finder_;
  std::map<SourceIndex, Watch> watches_;
  Pending looking_;
};

}  // namespace halvard::ingest
