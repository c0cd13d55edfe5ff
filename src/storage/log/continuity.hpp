#pragma once

// Whether a log node's disk holds this cluster's history, or an earlier part of it. A disk from a
// copy of the cluster that ran on by itself has the same streams, epochs and offsets, with other
// entries in them.

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "storage/log/refounding.hpp"

namespace halvard::log {

struct Continuity {
  /// The first one found. If there is one, nothing on the disk may be used.
  std::string contradiction;
  /// The disk is so old that the chains have dropped every segment that it ends in. It could be
  /// from any history, so what it keeps beside the log must go.
  bool unproven = false;
  /// The notes to start from. They have the present chains, so that the node serves no entry of a
  /// segment that could not be compared.
  std::map<std::string, Bytes> notes;
};

/// Compares the views in a disk's notes with the chains in etcd, one at a time, and waits for as
/// long as etcd is away. If etcd lacks one, or has none at all, it waits until all the log's
/// `nodes` have settled what the chains are. Meanwhile the process must answer their `Inquiry`.
class ContinuityCheck {
 public:
  /// `done` may destroy the check.
  ContinuityCheck(Env& env, std::vector<Address> nodes, std::map<std::string, Bytes> notes,
                  std::function<void(Continuity)> done);

  bool refounding() const { return refounding_.has_value(); }
  const Testimony& testimony() const { return testimony_; }
  /// What it waits for, as a sentence.
  std::string trouble() const;

 private:
  void ask_after(Duration pause);
  void on_listed(const std::vector<MetaValue>& chains);
  void refound();
  void finish();
  void on_stored(const MetaValue& stored);
  void compare(View saved, const MetaValue& stored);

  Env& env_;
  std::vector<Address> nodes_;
  Testimony testimony_;
  /// Their streams, the next one first.
  std::deque<std::string> unchecked_;
  /// How many of those etcd has been asked for in vain.
  size_t lacking_ = 0;
  /// Whether etcd has had any of them.
  bool founded_ = false;
  std::optional<Refounding> refounding_;
  Continuity found_;
  std::function<void(Continuity)> done_;
  Pending step_;
};

}  // namespace halvard::log
