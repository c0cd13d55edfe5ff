#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.hpp"

namespace halvard::pieces {

/// A stripe has this many keepers, and a piece may be listed once this many hosts have synced it.
inline constexpr size_t kCopies = 3;
inline constexpr size_t kQuorum = 2;
inline constexpr size_t kMaxStripes = 512;

/// A run of one source's shares, whose events travel together.
struct Stripe {
  /// It ends where the next begins.
  Share first_share;
  /// Its pieces should go to the first `Layout::copies` of these log nodes, beside which are the
  /// nodes that fold them. The first two have its archives beside them too.
  std::vector<std::string> keepers;
  bool operator==(const Stripe&) const = default;
  MSGPACK_DEFINE(first_share, keepers)
};

/// The log node on the host whose nodes fold a run of shares.
struct FoldingHost {
  /// The run ends where the next begins.
  Share first_share;
  std::string host;
  bool operator==(const FoldingHost&) const = default;
  MSGPACK_DEFINE(first_share, host)
};

/// How one source cuts its batches, and where it sends the pieces. This only spreads the load:
/// each record says how its own batch was cut, and where the pieces went.
struct Layout {
  uint32_t shares = 0;
  /// With none, every batch goes inline.
  std::vector<Stripe> stripes;
  /// Every log node that the source may use: the keepers, and some spares.
  std::vector<std::string> hosts;
  /// A batch with less than this for each stripe goes inline.
  uint64_t least_piece_bytes = 4096;
  /// With more batches than this waiting, a source has a backlog, and sends only `kQuorum` copies.
  uint64_t backlog_batches = 64;
  /// For each of `hosts`, a number that those of one rack share. May be empty.
  std::vector<uint64_t> racks;
  /// A batch with more than this for each of the source's own stripes takes spare ones too.
  uint64_t most_piece_bytes = UINT32_MAX;
  /// Empty if they are not known.
  std::vector<FoldingHost> folding;
  /// How many a piece has while all is well: `kQuorum` or `kCopies`.
  uint32_t copies = kCopies;
  bool operator==(const Layout&) const = default;
  MSGPACK_DEFINE(shares, stripes, hosts, least_piece_bytes, backlog_batches, racks,
                 most_piece_bytes, folding, copies)

  /// A spare stripe has no shares. They follow the source's own.
  bool is_spare(const Stripe& stripe) const { return stripe.first_share.value == shares; }
};

}  // namespace halvard::pieces
