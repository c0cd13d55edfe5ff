#pragma once

#include <deque>

#include "pipeline/reduction/host.hpp"
#include "pipeline/reduction/messages.hpp"
#include "pipeline/reduction/past_settings.hpp"
#include "pipeline/reduction/thread_folder.hpp"

namespace halvard::reduction {

/// Does one job. It reads the source's records, has a thread fold what this process's archive
/// holds of their pieces, and fetches the rest.
class JobRun {
 public:
  /// They outlive it.
  struct Means {
    Host& host;
    const Instrument& instrument;
    PastSettings& settings;
    /// Has a thread fold the load.
    std::function<Pending(std::shared_ptr<Load>, std::function<void()> done)> fold;
  };

  /// `done` may destroy it.
  JobRun(const Means& means, Job job, std::function<void(JobReply)> done);

  /// Call it when the settings have news.
  void wake();

 private:
  void advance();
  bool has_settings();
  void mark_pulses();
  /// `index` is that of its window.
  Item item_of(PulseBlocks pulse, size_t index);
  void read();
  void take(const Record& record, const std::vector<Bytes>& body);
  void fetch();
  void fold();
  void give_up(const std::string& cause);
  void give_up_on(Pulse pulse, bool deleted);

  const Means& means_;
  Job job_;
  std::string stream_;
  std::function<void(JobReply)> done_;
  JobReply reply_;
  /// By window, as far as they are known.
  std::vector<std::shared_ptr<const Settings>> settings_;
  std::unique_ptr<log::Reader> reader_;
  uint64_t events_read_ = 0;
  bool has_read_all_ = false;
  /// For the next fold, with how many bytes they hold.
  std::deque<Item> items_;
  size_t held_bytes_ = 0;
  std::deque<Item> lacking_;
  std::map<const Item*, pieces::Fetcher::Ticket> fetching_;
  Pending folding_;
  Pending waking_;
  MotorPlacer placer_{means_.instrument};
  bool has_marked_ = false;
};

}  // namespace halvard::reduction
