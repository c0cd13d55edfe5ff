#pragma once

// Walking the entries of a `History`, with their heads decoded.

#include <algorithm>
#include <functional>

#include "base/codec.hpp"
#include "base/error.hpp"
#include "serve/offline/history.hpp"
#include "storage/store/store.hpp"

namespace halvard::offline {

inline constexpr Duration kRetryDelay = 200ms;
/// The files trail the cluster by a second or two, and by more on a busy machine.
inline constexpr Duration kFilesTrailBy = 5s;

template <class Head>
Head head_of(const log::Entry& entry, const std::string& stream) {
  std::optional<Head> head = decode<Head>(entry.head);
  if (!head || head->format > Head().format) {
    throw Error("entry {} of {} has a format that this program cannot read", entry.offset, stream);
  }
  return std::move(*head);
}

/// Visits the entries of `range` until `visit` returns true, and returns whether it did.
template <class Head>
bool find_entry(History& history, const std::string& stream, store::OffsetRange range,
                const std::function<bool(Head&, const log::Entry&)>& visit,
                Detail detail = Detail::kWhole) {
  while (range.begin < range.end) {
    for (const log::Entry& entry : history.read(stream, range.begin, range.end, detail)) {
      Head head = head_of<Head>(entry, stream);
      if (visit(head, entry)) return true;
      ++range.begin;
    }
  }
  return false;
}

template <class Head>
bool find_entry_in(History& history, const std::string& stream, const log::Ranges& ranges,
                   const std::function<bool(Head&, const log::Entry&)>& visit,
                   Detail detail = Detail::kWhole) {
  return std::ranges::any_of(ranges, [&](store::OffsetRange range) {
    return find_entry<Head>(history, stream, range, visit, detail);
  });
}

/// A reduction's order or result, or the values of a published result.
template <class Body>
Body catalogued_body(History& history, Offset at) {
  const std::string stream = history.instrument().catalogue_stream();
  const Bytes body = Bytes::copy_of(history.read(stream, at, at + 1).front().body.span());
  if (std::optional<Body> decoded = decode<Body>(body)) return std::move(*decoded);
  throw Error("the body of entry {} of {} is malformed", at, stream);
}

inline store::OffsetRange from_pulse(const History& history, const std::string& stream,
                                     Pulse pulse) {
  return {history.seek(stream, pulse), history.end(stream)};
}

}  // namespace halvard::offline
