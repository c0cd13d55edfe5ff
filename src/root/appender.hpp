#pragma once

#include "root/frame_saver.hpp"

namespace halvard::root {

/// The leading root's end of the summary stream. Appending is the only way to publish: viewers read
/// the stream, so they see a commit only once it is saved, and never one from a fenced root.
class Appender {
 public:
  /// `saved` and then `unsaved` account for every commit so far. `next` is the writer's offset.
  Appender(log::Writer& writer, Offset next, FrameSaver& saver, Book saved,
           const std::vector<Summary>& unsaved);

  /// The book as it will be once everything appended has committed.
  const Book& book() const { return book_; }
  bool has_uncommitted() const { return writer_.uncommitted_bytes() > 0; }
  /// Of all that was appended and is not in the frame stream yet.
  size_t unsaved_bytes() const { return saver_.bytes(); }

  void append(Commit commit, const CommitBody& body = {});
  /// The writer has committed every entry before `end`.
  void on_committed(Offset end) { saver_.on_published(book_.next - (next_ - end)); }

 private:
  log::Writer& writer_;
  Offset next_;
  FrameSaver& saver_;
  Book book_;
};

}  // namespace halvard::root
