#pragma once

#include <deque>
#include <future>
#include <list>

#include "serve/recount/messages.hpp"
#include "storage/archive/offline_service.hpp"

namespace halvard::recount {

/// An archiver's side of a recount. It counts one request at a time, on threads of the lowest
/// priority, and leaves the archiver's own thread for the disk alone.
class CountService {
 public:
  /// Further links are closed.
  static constexpr size_t kMaxSessions = 16;

  CountService(Env& env, std::shared_ptr<archive::Directory> directory,
               archive::FindInstrument find)
      : env_(env), directory_(std::move(directory)), find_(std::move(find)) {}
  ~CountService();
  CountService(const CountService&) = delete;
  CountService& operator=(const CountService&) = delete;

  /// Takes a link whose first message is `CountRules`.
  void adopt(std::unique_ptr<Link> link, const Message& first);
  uint64_t counted_events() const { return counted_events_; }

 private:
  struct Work;
  struct Caller {
    std::unique_ptr<Link> link;
    std::shared_ptr<Work> work;
    /// The first may be under way.
    std::deque<CountRequest> requests;
    bool begun = false;
  };

  void close(std::list<Caller>::iterator caller);
  void start_next();
  void await(const std::shared_ptr<Work>& work);

  Env& env_;
  std::shared_ptr<archive::Directory> directory_;
  archive::FindInstrument find_;
  /// The one that was served last comes last.
  std::list<Caller> callers_;
  uint64_t counted_events_ = 0;
  std::future<CountReply> counting_;
  Pending awaiting_;
};

}  // namespace halvard::recount
