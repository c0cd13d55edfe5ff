#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/env.hpp"

namespace halvard::pieces {

/// The links that a host of pieces has accepted: the far ends of `Links`.
class Callers {
 public:
  using Id = uint64_t;
  /// Returns false if the link is to be closed.
  using Handle = std::function<bool(Id, Link&, const Message&)>;

  Callers(Env& env, Handle handle) : env_(env), handle_(std::move(handle)) {}

  void adopt(std::unique_ptr<Link> link, const Message& first);
  /// Null if it has closed.
  Link* find(Id id);
  /// Keeps a read going for as long as that link is open.
  /// Returns false if it has too many under way.
  [[nodiscard]] bool keep(Id id, Pending read);

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    uint64_t greeted_bytes = 0;
    std::vector<Pending> reads;
  };

  void receive(Id id, const Message& message);
  void say_alive();

  Env& env_;
  Handle handle_;
  std::map<Id, Caller> callers_;
  Id last_id_ = 0;
  Pending tick_;
};

}  // namespace halvard::pieces
