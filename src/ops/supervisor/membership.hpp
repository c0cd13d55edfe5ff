#pragma once

#include <optional>
#include <string>

#include "ops/supervisor/stray_watch.hpp"

namespace halvard::cluster {

/// Whether the other hosts count on this one. It is outside the cluster if they have replaced it,
/// or if their files do not name it yet, since it would run doubles of their processes.
class Membership {
 public:
  /// `cluster` outlives it, and may change.
  explicit Membership(const Cluster& cluster) : cluster_(cluster) {}

  bool is_outside() const { return replaced_in_ || left_out_; }
  bool is_left_out() const { return left_out_; }
  /// The record that has replaced this host, if one has.
  const std::optional<HostRecord>& replaced_in() const { return replaced_in_; }
  bool lets_run(const Process& process) const;
  /// Null unless it is outside.
  const char* problem() const;

  /// Takes the records of all other hosts that answer.
  void find_out(const HostRecords& others);
  /// Each returns whether that host's record has changed the matter.
  bool is_let_in_by(const HostRecord& record);
  bool is_replaced_by(const std::string& host, const HostRecord& record);

  /// The host was off, and may have been replaced meanwhile.
  void note_return() { stray_watch_.note_return(); }
  void note_reload();
  void note_adopted_places() { replaced_in_.reset(); }

 private:
  const Cluster& cluster_;
  StrayWatch stray_watch_;
  std::optional<HostRecord> replaced_in_;
  bool left_out_ = false;
};

}  // namespace halvard::cluster
