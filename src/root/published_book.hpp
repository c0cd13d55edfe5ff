#pragma once

#include <deque>

#include "root/recent_summaries.hpp"

namespace halvard::root {

/// The book after every summary that has been read, and those of them that the frame stream lacks.
/// It is what a standby would lead from.
class PublishedBook {
 public:
  /// It is not kept up while the frame stream is further behind than this.
  static constexpr size_t kMaxUnsaved = 4096;

  /// `saved` is the frame stream's book, and outlives this.
  explicit PublishedBook(const Book& saved) : saved_(saved), book_(saved) {}

  /// A leader applies its own commits to it.
  Book& book() { return book_; }
  const Book& book() const { return book_; }
  std::vector<Summary> unsaved() const { return {unsaved_.begin(), unsaved_.end()}; }
  bool is_full() const { return unsaved_.size() >= kMaxUnsaved; }

  /// Takes the summary of the book's next commit, and returns that.
  Commit apply(const Summary& summary) {
    Commit commit = summary.commit();
    book_.apply(commit);
    unsaved_.push_back(summary);
    return commit;
  }

  /// The frame stream's book has moved on.
  void on_saved() {
    while (!unsaved_.empty() && unsaved_.front().head.at < saved_.next) unsaved_.pop_front();
  }

 private:
  const Book& saved_;
  Book book_;
  std::deque<Summary> unsaved_;
};

}  // namespace halvard::root
