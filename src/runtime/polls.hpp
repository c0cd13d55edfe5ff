#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/env.hpp"

namespace halvard {

/// Asks processes a question in each round, over links that it keeps for as long as it does.
class Polls {
 public:
  using OnAnswer = std::function<void(const Address&, const Message&)>;

  /// `on_answer` may not destroy it.
  Polls(Env& env, OnAnswer on_answer) : env_(env), on_answer_(std::move(on_answer)) {}
  Polls(const Polls&) = delete;
  Polls& operator=(const Polls&) = delete;

  /// Nothing is sent while the process owes an answer.
  void ask(const Address& address, const Packet& question);
  /// Closes the links to those that were not asked in it, and to those that have owed an answer for
  /// a few rounds, which are then dialled afresh.
  void end_round();

 private:
  struct Poll {
    std::unique_ptr<Link> link;
    bool asked = false;
    uint32_t rounds_owed = 0;
  };

  Env& env_;
  OnAnswer on_answer_;
  std::map<Address, Poll> polls_;
};

}  // namespace halvard
