#pragma once

#include <list>

#include "storage/archive/feed.hpp"
#include "storage/archive/neighbour.hpp"
#include "storage/archive/stripe_index.hpp"
#include "storage/pieces/fetcher.hpp"

namespace halvard::archive {

/// One stripe's listed pieces, as the entries of a stream: the source's records say which there
/// are, and the log nodes that keep them give the blocks. An entry's head is a `Record` that lists
/// its one piece.
class StripeFeed final : public Feed {
 public:
  /// The references outlive it.
  StripeFeed(Env& env, log::ArchivePort& port, SharedRecords& records, pieces::Fetcher& fetcher,
             Neighbour& neighbour, std::string stream, uint32_t stripe);

  std::optional<store::OffsetRange> kept() const override;
  std::optional<Offset> end_by(Offset records) const override;
  std::unique_ptr<log::Reader> follow(Offset from,
                                      std::function<void(log::Entry)> on_entry) override;
  Pending fetch(store::OffsetRange range, log::OnFetched done) override;
  Leads take_leads(store::OffsetRange range) override { return leads_.take(range); }
  std::optional<bool> recognises(const log::Entry& entry) const override;
  bool has_later_record(const log::Entry& entry) const override;
  void release(Offset end) override;
  void set_progress(Offset secured, const std::vector<Address>& takers) override;
  void learn_released(Offset end) override { exchange({.end = end}, false); }
  bool full() override;
  std::string trouble() const override;

  /// Whether a piece that no known host has waits for a keeper that the roster lacks, or such
  /// pieces are being given up and have yet to count as released.
  bool awaits_unknown_keeper() const;
  /// For the pieces that are listed so far.
  void give_up_unknown_keepers();

  /// Takes what a log node knows, and returns what that may go by.
  pieces::Release exchange(const pieces::Release& known, bool full);
  pieces::Progress progress() const;
  /// As `StripeIndex::counts`.
  const std::vector<uint64_t>& counts() const { return index_.counts(); }

 private:
  class Reader;

  /// Gets nothing if none of the hosts that are asked has the piece.
  using OnPiece = std::function<void(std::optional<log::Entry>)>;

  pieces::Fetcher::Request request_for(const StripeIndex::Piece& piece, bool keepers_only,
                                       const OnPiece& done);
  /// From the neighbour's files if it is there, and otherwise by a fetch.
  pieces::Fetcher::Ticket obtain(const StripeIndex::Piece& piece, const OnPiece& done);
  void start();
  bool is_stranded() const;
  bool is_giving_up() const;

  Env& env_;
  log::ArchivePort& port_;
  pieces::Fetcher& fetcher_;
  Neighbour& neighbour_;
  std::string stream_;
  uint32_t stripe_;
  StripeIndex index_;
  /// Of the entries that the reader has obtained, and that are not written yet.
  Leads leads_;
  Offset secured_;
  std::vector<Address> takers_;
  bool heard_ = false;
  Instant full_until_;
  /// Past the last piece that was found to wait for an unknown keeper, and the last that need not.
  Offset stranded_to_;
  Offset given_up_to_;
  Reader* reader_ = nullptr;
  /// Each `fetch` under way, with the time limit that ends it.
  std::list<std::pair<pieces::Fetcher::Ticket, Pending>> fetches_;
};

}  // namespace halvard::archive
