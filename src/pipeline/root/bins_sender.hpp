#pragma once

#include <map>

#include "formats/early_bins.hpp"
#include "runtime/env.hpp"

namespace halvard::root {

/// Sends frames' bins to the gateways that want them early. Whatever it leaves out, they get from
/// the frame stream.
class BinsSender {
 public:
  /// Past this many links, the oldest is closed.
  static constexpr size_t kMaxGateways = 32;
  /// A gateway is sent nothing while it has this much to take.
  static constexpr size_t kMaxUntakenBytes = size_t{1} << 20;

  explicit BinsSender(Env& env) : env_(env) {}

  void add_gateway(std::unique_ptr<Link> link);
  /// They go once what this turn has appended is on its way.
  void send(EarlyBins bins);

 private:
  void flush();

  Env& env_;
  std::map<uint64_t, std::unique_ptr<Link>> gateways_;
  uint64_t next_gateway_ = 0;
  std::vector<EarlyBins> unsent_;
  Pending flushing_;
};

}  // namespace halvard::root
