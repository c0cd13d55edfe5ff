#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/message.hpp"

namespace halvard {

/// What a process says about itself, for `halvard status`, the health view and the metrics.
struct Report {
  static constexpr MessageType kType = 0x0002;

  std::string name;
  /// One word, such as `running`, `starting`, `leader` or `standby`.
  std::string state = "running";
  /// Plain sentences: what is wrong, and what is being done about it. Empty when healthy.
  std::vector<std::string> problems;
  /// By Prometheus name without the `halvard_` prefix. Names of counters end in `_total`.
  std::map<std::string, double> metrics;
  /// What it looks after: a node's workers, an ingest's sources, a log node's streams.
  std::vector<Report> parts;
  MSGPACK_DEFINE(name, state, problems, metrics, parts)
};

/// May be sent on any link to a listening process. Its shell answers with the role's `Report`.
struct ReportRequest {
  static constexpr MessageType kType = 0x0001;
  MSGPACK_DEFINE()
};

/// One box of the data's path. It starts in its constructor and acts only through its `Env`.
class Role {
 public:
  virtual ~Role() = default;
  virtual Report report() const = 0;
};

}  // namespace halvard
