#pragma once

#include "storage/archive/stream.hpp"

namespace halvard::archive {

/// Says when an archiver that has started has made good whatever an earlier process said it held.
/// That disk may be lost, and a partner may act on that word at any later time, by letting the log
/// or another archiver give their copies up. No word was of an entry that was not committed at this
/// start.
class StartCheck {
 public:
  explicit StartCheck(Stream& stream);

  /// Is past all that was committed when this archiver started. Nothing until that is known.
  std::optional<Offset> find_end();
  /// Call it now and then.
  void advance();
  /// Whether a keeper holds all those entries again, or two archives do if it is none. One that has
  /// left the log and that a keeper lacks is a hole like any other.
  bool done() const { return done_; }
  /// What it waits for, as a sentence.
  std::string awaited() const;

 private:
  Stream& stream_;
  Offset records_ = Offset::max();
  std::shared_ptr<void> survey_;
  std::optional<Offset> end_;
  bool done_ = false;
};

}  // namespace halvard::archive
