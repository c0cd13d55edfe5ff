#pragma once

#include <map>
#include <stdexcept>
#include <string>

#include "formats/log_entry.hpp"

namespace halvard::log {

/// A broken promise, which ends a simulated run.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Judges one stream by what its writers and readers were told, and by nothing inside the log.
/// Every entry has a number that no other has, from which its whole content follows.
class History {
 public:
  static constexpr uint32_t kShares = 3;

  /// A new entry to follow the one numbered `previous`, whose reach was `reach`.
  Entry make_entry(uint64_t previous, Pulse reach, uint64_t random);
  static uint64_t number_of(const Bytes& head);

  /// Somebody was told that this entry is committed at this offset.
  void saw(Offset offset, uint64_t number, const std::string& who);
  /// Also checks every byte, against a plain way of slicing.
  void saw(const Delivery& delivery, const Slice& slice, const std::string& who);
  /// A reader that asked for `pulse` began at `offset`.
  void saw_seek(Pulse pulse, Offset offset, const std::string& who) const;

  /// One past the highest offset that anybody was told is committed.
  Offset end() const { return committed_.empty() ? Offset{} : committed_.rbegin()->first + 1; }
  Pulse reach() const;
  /// By offset, the numbers of the entries that are known to be committed.
  const std::map<Offset, uint64_t>& committed() const { return committed_; }

 private:
  struct Made {
    Entry entry;
    uint64_t previous = 0;
  };

  std::map<uint64_t, Made> made_;
  std::map<Offset, uint64_t> committed_;
};

}  // namespace halvard::log
