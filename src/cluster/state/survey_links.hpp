#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "cluster/state/survey_messages.hpp"

namespace halvard::cluster {

/// Links over which reports are asked for. They are kept from one survey to the next, since a
/// handshake costs far more than a report. Surveys may overlap, and none gets another's answers.
class SurveyLinks {
 public:
  /// It is asked for as long as its sender holds it. Neither callback may destroy the links.
  struct Question {
    /// For a host. Its answer comes before the host's own report, and relayed ones come later.
    std::optional<ObservationRequest> observation;
    std::function<void(const Message&)> on_answer;
    /// Called only if a new link fails, since a kept one may be to an earlier process.
    std::function<void(const std::string& reason)> on_failure;
  };

  explicit SurveyLinks(Env& env) : env_(env) {}
  SurveyLinks(const SurveyLinks&) = delete;
  SurveyLinks& operator=(const SurveyLinks&) = delete;

  [[nodiscard]] std::shared_ptr<Question> ask(const Address& address, Question question);

  /// Whether asking needs no handshake.
  bool is_kept(const Address& address) const;
  /// Whether it is being dialled, and not even its machine's kernel has answered.
  bool awaits_machine(const Address& address) const;

  /// For a survey that has waited so long in vain. Returns how long it has been silent in all.
  Duration note_silence(const Address& address, Duration waited);
  void end_silence(const Address& address) { silent_since_.erase(address); }

 private:
  struct Peer {
    std::unique_ptr<Link> link;
    bool has_answered = false;
    /// By id. Those whose `Report` is still to come are in `owed`, in order.
    std::map<uint64_t, std::weak_ptr<Question>> questions;
    std::deque<uint64_t> owed;
    /// When it last answered, or was asked while it owed nothing.
    Instant active;
  };

  void dial(const Address& address);
  void send(Peer& peer, uint64_t id);
  void hear(const Address& address, const Message& message);
  void lose(const Address& address, const std::string& reason);
  void close_idle();

  Env& env_;
  std::map<Address, Peer> peers_;
  std::map<Address, Instant> silent_since_;
  uint64_t last_id_ = 0;
  Pending sweep_;
};

}  // namespace halvard::cluster
