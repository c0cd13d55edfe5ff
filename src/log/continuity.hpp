#pragma once

// Whether a log node's disk holds this cluster's history, or an earlier part of it. A disk from a
// copy of the cluster that ran on by itself has the same streams, epochs and offsets, with other
// entries in them.

#include <functional>
#include <map>
#include <string>

#include "log/chain.hpp"

namespace halvard::log {

/// How a view that was saved on a disk contradicts the stream's present chain. Empty if it does
/// not.
std::string contradiction(const View& saved, const Chain& present);

/// Compares saved views with the chains in etcd, one at a time, and waits for as long as etcd is
/// away. A stream that etcd does not know passes, since only the log nodes can put its chain back.
class ContinuityCheck {
 public:
  /// `done` gets the first contradiction, or nothing. It may destroy the check.
  ContinuityCheck(Env& env, std::map<std::string, View> saved,
                  std::function<void(const std::string&)> done);

 private:
  void ask_after(Duration pause);
  void on_answer(const SwapResult& result);

  Env& env_;
  std::map<std::string, View> unchecked_;
  std::function<void(const std::string&)> done_;
  Pending step_;
};

}  // namespace halvard::log
