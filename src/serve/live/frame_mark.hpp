#pragma once

#include "formats/frame_commit.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// Tells a frame from those that have its place in other histories, whatever clocks said of their
/// numbers.
struct FrameMark {
  uint64_t seq = 0;
  uint64_t hash = 0;
  bool operator==(const FrameMark&) const = default;

  static FrameMark of(Offset at, const std::optional<Commit>& commit);
  static std::optional<FrameMark> parse(const std::string& text);
  std::string text() const;
};

/// Where a viewer goes on.
struct Resumption {
  /// Without it, frames start now.
  std::optional<uint64_t> after;
  /// Of a frame up to `after` that the viewer has had.
  std::optional<FrameMark> mark;

  /// Reads the fields of those names. Throws a `Refusal`.
  static Resumption from(const Fields& fields);
};

}  // namespace halvard::gateway
