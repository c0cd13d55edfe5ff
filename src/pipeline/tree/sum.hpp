#pragma once

#include <list>

#include "formats/tree_messages.hpp"
#include "model/shares/tree_plan.hpp"

namespace halvard::tree {

/// Adds up the answers to a sum's parts, off the process's thread.
class SumCollector {
 public:
  /// `done` gets nothing if a part was malformed. It may destroy the collector.
  SumCollector(Env& env, size_t parts, std::function<void(std::optional<SumReply>)> done);
  void add(SumReply part);

 private:
  Env& env_;
  size_t expected_;
  std::function<void(std::optional<SumReply>)> done_;
  std::vector<Counts> parts_;
  bool gone_ = false;
  Pending merging_;
};

/// Asks the level below for sums, each route of each from one child at a time until one answers.
class SumQuery {
 public:
  /// `done` gets the sum of all the requests. It may destroy the query.
  SumQuery(Env& env, const Instrument& instrument, const std::vector<SumRequest>& requests,
           Level level, std::function<void(std::optional<SumReply>)> done);

 private:
  struct Part {
    SumRequest request;
    std::vector<Address> children;
    size_t attempts = 0;
    std::unique_ptr<Link> link;
    Pending timer;
  };

  void ask(Part& part);
  void ask_again(Part& part, Duration delay);

  Env& env_;
  std::list<Part> parts_;
  std::optional<SumCollector> collector_;
};

/// A child's side of a sum: it says that it is working, until it has the answer.
class SumAnswer {
 public:
  /// While `is_stalled`, it says nothing either.
  SumAnswer(Env& env, Link& parent, std::function<bool()> is_stalled = {});
  /// With nothing, it falls silent, and the parent asks someone else.
  void finish(const std::optional<SumReply>& sum);

 private:
  void say_working();

  Env& env_;
  Link& parent_;
  std::function<bool()> is_stalled_;
  Pending timer_;
};

}  // namespace halvard::tree
