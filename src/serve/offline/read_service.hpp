#pragma once

#include <deque>
#include <list>

#include "serve/offline/read_messages.hpp"
#include "storage/archive/neighbour.hpp"
#include "storage/archive/offline_service.hpp"

namespace halvard::offline {

/// An archiver's side of `read_messages.hpp`. It serves one request at a time, on a thread of its
/// own, so that no reader waits behind the archive's syncs, and archiving waits for no reader.
class ReadService {
 public:
  /// Without `offload_in`, it shares the one background thread.
  ReadService(Env& env, std::shared_ptr<archive::Directory> directory, archive::FindInstrument find,
              archive::OffloadIn offload_in)
      : env_(env),
        directory_(std::move(directory)),
        find_(std::move(find)),
        offload_in_(std::move(offload_in)) {}

  /// Takes a link whose first message is a `SurveyRequest`.
  void adopt(std::unique_ptr<Link> link, const Message& first);

 private:
  struct View;
  struct Caller {
    std::unique_ptr<Link> link;
    std::shared_ptr<View> view;
    /// The first may be under way. One without a value is a survey.
    std::deque<std::optional<ReadRequest>> requests;
  };

  void serve_next();

  Env& env_;
  std::shared_ptr<archive::Directory> directory_;
  archive::FindInstrument find_;
  archive::OffloadIn offload_in_;
  /// The one that was served last comes last.
  std::list<Caller> callers_;
  Pending serving_;
};

}  // namespace halvard::offline
