#pragma once

// The protocol of `halvard send`. Each batch is a line of JSON, followed by its events as raw
// little-endian arrays. Each answer is a line of JSON.

#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "formats/batch.hpp"

namespace halvard::source {

inline constexpr size_t kMaxLineBytes = size_t{2} << 20;

class BatchReader {
 public:
  /// `input` outlives it.
  explicit BatchReader(std::istream& input) : input_(input), line_(kMaxLineBytes) {}

  /// Nothing at the end of the input. Throws `Error`, naming the batch and the cause.
  std::optional<Batch> next();
  /// When the last batch was given, if its line says.
  std::optional<Instant> given_at() const { return given_at_; }

 private:
  std::optional<Batch> read();

  std::istream& input_;
  uint64_t number_ = 0;
  std::optional<Instant> given_at_;
  std::vector<char> line_;
  std::vector<uint32_t> pixels_;
  std::vector<int32_t> tofs_ns_;
};

struct SourceStatus {
  std::string trouble;
  /// How many batches had been taken from the input when the bytes were counted.
  uint64_t batches = 0;
  uint64_t buffered_bytes = 0;
  uint64_t spooled_bytes = 0;
  bool operator==(const SourceStatus&) const = default;
};

std::string status_line(const SourceStatus& status);
std::string ready_line(const Standing& standing);
std::string outcome_line(const Outcome& outcome);
std::string failure_line(const std::string& reason);

}  // namespace halvard::source
