#pragma once

#include <deque>
#include <list>

#include "runtime/hedge.hpp"
#include "serve/offline/read_messages.hpp"

namespace halvard::offline {

/// Whether to wait for an archiver that is much later than all the others.
enum class Wait : uint8_t { kForAll, kForAllButOne };

/// A link to each archiver, for reading one instrument. A request goes to the least busy archiver
/// that can answer it, and to another if that one is late, gone or lacks the answer.
class ArchiverLinks {
 public:
  using Surveys = std::map<Address, std::shared_ptr<const ArchiveSummary>>;

  struct Question {
    ReadRequest request;
    std::vector<Address> archivers;
    /// Whether a reply makes the others' needless.
    std::function<bool(const Address&, const ReadReply&)> settles;
    /// A reply may wait behind those of many others, on a slow network.
    Duration patience = 60s;
  };
  using OnReplies = std::function<void(std::vector<ReadReply>)>;

  /// `on_surveys` gets the latest of each archiver that has one, whenever they change.
  ArchiverLinks(Env& env, const std::vector<Address>& archivers, const std::string& instrument,
                std::function<void(Surveys)> on_surveys);

  /// Asks all of them what they hold. One call at a time.
  void survey(Wait wait, std::function<void()> done);
  /// `done` gets the replies, of which only the last can be one that settles it.
  void ask(Question question, OnReplies done);

 private:
  struct Asking {
    Question question;
    OnReplies done;
    std::vector<ReadReply> replies;
    std::vector<Address> asked;
    size_t owed = 0;
    std::optional<Hedge> hedge;
    Pending deadline;
  };
  struct Archiver {
    std::unique_ptr<Link> link;
    /// Those that it has yet to answer. The first `sent` are on the link.
    std::deque<std::weak_ptr<Asking>> queue;
    size_t sent = 0;
    /// Since when it has owed a survey.
    std::optional<Instant> surveyed_at;
    Instant replied_at;
    Pending redial;
  };

  void dial(const Address& address);
  void on_closed(const Address& address);
  void take_survey(const Address& address, ArchiveSummary survey);
  void take_reply(const Address& address, ReadReply reply);
  void check_survey();
  void ask_next(const std::shared_ptr<Asking>& asking);
  /// One of those asked will not settle it.
  void go_on(const std::shared_ptr<Asking>& asking);
  void finish(const std::shared_ptr<Asking>& asking);
  static void send_more(Archiver& archiver);

  Env& env_;
  Packet survey_request_;
  std::function<void(Surveys)> on_surveys_;
  std::map<Address, Archiver> archivers_;
  Surveys surveys_;
  Patience usual_{5ms, 1s};
  HedgeBudget budget_{32};
  std::list<std::shared_ptr<Asking>> askings_;

  Wait wait_ = Wait::kForAll;
  Instant survey_began_;
  std::function<void()> on_surveyed_;
  Pending survey_deadline_;
};

}  // namespace halvard::offline
