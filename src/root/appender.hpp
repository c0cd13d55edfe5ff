#pragma once

#include "frames/book.hpp"
#include "log/client.hpp"

namespace halvard::root {

/// The leading root's end of the frame stream. Appending is the only way to publish: viewers read
/// the stream, so they see a commit only once it is saved, and never one from a fenced root.
class Appender {
 public:
  /// `book` accounts for every entry of the stream so far.
  Appender(log::Writer& writer, Book book) : writer_(writer), book_(std::move(book)) {}

  /// The book as it will be once everything appended has committed.
  const Book& book() const { return book_; }
  size_t uncommitted_bytes() const { return writer_.uncommitted_bytes(); }
  /// No uncommitted entry has a larger body.
  size_t largest_uncommitted_bytes() const { return std::min(largest_bytes_, uncommitted_bytes()); }

  void append(Commit commit, const CommitBody& body = {}) {
    if (commit.frame) commit.frame->seq = book_.next.value + 1;
    book_.apply(commit);
    Bytes bins = encode(body);
    largest_bytes_ = std::max(largest_uncommitted_bytes(), bins.size());
    writer_.append(
        {.reach = book_.published, .wakes = true, .head = encode(commit), .body = std::move(bins)});
  }

 private:
  log::Writer& writer_;
  Book book_;
  size_t largest_bytes_ = 0;
};

}  // namespace halvard::root
