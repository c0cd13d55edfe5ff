#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <future>

#include "platform/files.hpp"

namespace halvard::nexus {

/// Sends a file to the disk as it grows, and out of the page cache. It has one small write under
/// way at a time, since a log's sync on the same disk waits for all that was sent before it.
/// See journal/automatic-files.md.
class WriteBehind {
 public:
  /// The file exists.
  explicit WriteBehind(const std::filesystem::path& file);
  ~WriteBehind() { state_ = State::kAbandoned; }

  /// Waits while much of the file is unsent, so that a large one does not fill the memory.
  void keep_up();
  /// Sends the rest and syncs it. Throws if any write has failed.
  void finish();

 private:
  enum class State : uint8_t { kGrowing, kWhole, kAbandoned };

  int64_t size() const;
  void follow();

  std::filesystem::path path_;
  shell::Descriptor file_;
  std::atomic<State> state_ = State::kGrowing;
  std::atomic<int64_t> sent_bytes_ = 0;
  std::future<void> following_;
};

}  // namespace halvard::nexus
