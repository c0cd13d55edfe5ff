#pragma once

#include <deque>
#include <list>

#include "serve/recount/read_messages.hpp"
#include "storage/archive/offline_service.hpp"

namespace halvard::recount {

/// An archiver's side of `read_messages.hpp`. It serves one request at a time, so that however
/// many readers there are, archiving waits for only one.
class ReadService {
 public:
  ReadService(Env& env, std::shared_ptr<archive::Directory> directory, archive::FindInstrument find)
      : env_(env), directory_(std::move(directory)), find_(std::move(find)) {}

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
  /// The one that was served last comes last.
  std::list<Caller> callers_;
  Pending serving_;
};

}  // namespace halvard::recount
