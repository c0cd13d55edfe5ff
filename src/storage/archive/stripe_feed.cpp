#include "storage/archive/stripe_feed.hpp"

#include "base/planted.hpp"
#include "compute/events/blocks.hpp"
#include "runtime/durations.hpp"

namespace halvard::archive {
namespace {

/// How many pieces are fetched ahead of the one that is due.
constexpr size_t kPiecesAhead = 16;

log::Entry stand_in(const StripeIndex::Piece& deleted, store::OffsetRange wanted) {
  return {.offset = wanted.begin,
          .reach = deleted.reach,
          .deleted = std::min(wanted.end, deleted.numbers.end) - wanted.begin};
}

log::Entry entry_for(const StripeIndex::Piece& piece, Bytes blocks, events::BlockIndex index) {
  Record record{.closed = piece.closed, .pulse = piece.pulse, .events = index.events};
  record.received_ns = piece.received_ns;
  record.listing = {.mark = piece.mark, .pieces = {piece.listed}};
  return {.offset = piece.numbers.begin,
          .reach = piece.reach,
          .head = encode(record),
          .body = std::move(blocks),
          .block_ends = std::move(index.ends)};
}

}  // namespace

class StripeFeed::Reader final : public log::Reader {
 public:
  Reader(StripeFeed& feed, Offset from, std::function<void(log::Entry)> on_entry)
      : feed_(feed), next_(from), on_entry_(std::move(on_entry)) {
    feed_.reader_ = this;
    resuming_ = feed_.env_.after({}, [this] { advance(); });
  }
  ~Reader() override {
    if (feed_.reader_ == this) feed_.reader_ = nullptr;
  }
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;

  void set_paused(bool paused) override {
    if (std::exchange(paused_, paused) && !paused) {
      resuming_ = feed_.env_.after({}, [this] { advance(); });
    }
  }
  void set_lazy(bool /*lazy*/) override {}

  /// The first piece that it has not delivered.
  Offset due() const { return ahead_.empty() ? next_ : ahead_.front().number; }

  void advance() {
    for (fetch_ahead(); !paused_ && !ahead_.empty() && !ahead_.front().fetching; fetch_ahead()) {
      std::optional<log::Entry> entry = std::move(ahead_.front().entry);
      ahead_.pop_front();
      if (entry) on_entry_(std::move(*entry));
    }
  }

 private:
  struct Slot {
    Offset number;
    std::optional<pieces::Fetcher::Ticket> fetching;
    std::optional<log::Entry> entry;
  };

  void fetch_ahead() {
    next_ = std::max(next_, feed_.index_.begin());
    while (ahead_.size() < kPiecesAhead) {
      const StripeIndex::Piece* const piece = feed_.index_.from(next_);
      if (piece == nullptr) return;
      const Offset first = std::max(std::exchange(next_, piece->numbers.end), piece->numbers.begin);
      if (piece->gone) continue;
      Slot& slot = ahead_.emplace_back(Slot{first});
      if (piece->deleted) {
        slot.entry = stand_in(*piece, {first, next_});
        continue;
      }
      slot.fetching = feed_.obtain(*piece, [this, &slot](std::optional<log::Entry> entry) {
        slot = {slot.number, std::nullopt, std::move(entry)};
        advance();
      });
    }
  }

  StripeFeed& feed_;
  Offset next_;
  std::function<void(log::Entry)> on_entry_;
  std::deque<Slot> ahead_;
  bool paused_ = false;
  Pending resuming_;
};

StripeFeed::StripeFeed(Env& env, log::ArchivePort& port, SharedRecords& records,
                       pieces::Fetcher& fetcher, Neighbour& neighbour, std::string stream,
                       uint32_t stripe)
    : env_(env),
      port_(port),
      fetcher_(fetcher),
      neighbour_(neighbour),
      stream_(std::move(stream)),
      stripe_(stripe),
      index_(records, stream_, stripe, [this] {
        if (reader_ != nullptr) reader_->advance();
      }) {}

std::optional<store::OffsetRange> StripeFeed::kept() const {
  if (!index_.ready()) return std::nullopt;
  return store::OffsetRange{index_.begin(), index_.end()};
}

std::optional<Offset> StripeFeed::end_by(Offset records) const {
  if (!index_.ready() || index_.records_read() < records) return std::nullopt;
  return index_.end();
}

std::unique_ptr<log::Reader> StripeFeed::follow(Offset from,
                                                std::function<void(log::Entry)> on_entry) {
  leads_.read.clear();
  return std::make_unique<Reader>(*this, from, std::move(on_entry));
}

Pending StripeFeed::fetch(store::OffsetRange range, log::OnFetched done) {
  const StripeIndex::Piece* const piece = index_.find(range.begin);
  if (piece == nullptr || piece->deleted) {
    std::vector<log::Entry> entries;
    if (piece != nullptr) entries.push_back(stand_in(*piece, range));
    return env_.after({}, std::bind_front(std::move(done), std::move(entries)));
  }
  auto [handle, answer] = Pending::guard(std::move(done));
  const auto call = fetches_.emplace(fetches_.end());
  const auto finish = [this, call,
                       answer = answer](std::optional<std::vector<log::Entry>> entries) {
    fetches_.erase(call);
    answer(std::move(entries));
  };
  call->first = fetcher_.fetch(request_for(*piece, true, [finish](std::optional<log::Entry> entry) {
    finish(entry ? std::vector{std::move(*entry)} : std::vector<log::Entry>());
  }));
  call->second = env_.after(pieces::kMostPatience, [finish] { finish(std::nullopt); });
  return std::move(handle);
}

pieces::Fetcher::Ticket StripeFeed::obtain(const StripeIndex::Piece& piece, const OnPiece& done) {
  struct Job {
    StripeIndex::Piece piece;
    OnPiece done;
    pieces::Fetcher::Ticket fetching;
    Pending reading;
  };
  const auto job = std::make_shared<Job>(Job{piece, done});
  const auto on_read = [this, &job = *job](std::optional<Neighbour::Found> found) {
    if (!found) {
      job.fetching = fetcher_.fetch(request_for(job.piece, false, job.done));
      return;
    }
    leads_.read[job.piece.numbers.begin] = std::move(found->origin);
    // It destroys the job.
    std::exchange(job.done, {})(entry_for(job.piece, found->blocks, std::move(found->index)));
  };
  pieces::Fetcher::Request request = request_for(piece, false, done);
  request.neighbour = neighbour_.address();
  request.on_whereabouts = [this, &job = *job, name = request.fetch.name,
                            on_read](const store::Whereabouts& where) {
    job.reading = neighbour_.read(name, where, on_read);
  };
  job->fetching = fetcher_.fetch(std::move(request));
  return job;
}

pieces::Fetcher::Request StripeFeed::request_for(const StripeIndex::Piece& piece, bool keepers_only,
                                                 const OnPiece& done) {
  const Offset number = piece.numbers.begin;
  const auto on_parts = [piece, done](const std::vector<Bytes>& parts) {
    done(entry_for(piece, parts[0],
                   events::index_blocks(parts[0].span()).value_or(events::BlockIndex())));
  };
  const auto on_gone = [this, number, keepers_only, done](bool /*deleted*/) {
    if (!keepers_only) index_.note_gone(number);
    done(std::nullopt);
  };
  const auto gives_up_unknown = [this, number, keepers_only] {
    if (!keepers_only) stranded_to_ = std::max(stranded_to_, number + 1);
    return number < given_up_to_;
  };
  return {.fetch = {.name = {stream_, piece.mark, stripe_, piece.listed.hash},
                    .ranges = {{0, piece.listed.blocks}},
                    .number = number,
                    .to_archive = true},
          .keepers = piece.listed.keepers,
          .on_parts = on_parts,
          .on_gone = on_gone,
          .keepers_only = keepers_only,
          .background = true,
          .gives_up_unknown = gives_up_unknown};
}

std::optional<bool> StripeFeed::recognises(const log::Entry& entry) const {
  const StripeIndex::Piece* const piece = index_.find(entry.offset);
  const std::optional<Record> record = decode<Record>(entry.head);
  if (piece == nullptr || piece->deleted || !record) return std::nullopt;
  const pieces::Listing& listing = record->listing;
  return record->received_ns == piece->received_ns && listing.mark == piece->mark &&
         listing.pieces.size() == 1 && listing.pieces[0].hash == piece->listed.hash;
}

bool StripeFeed::has_later_record(const log::Entry& entry) const {
  const std::optional<Record> record = decode<Record>(entry.head);
  return record && record->received_ns < index_.release().records.received_ns;
}

void StripeFeed::release(Offset end) {
  index_.raise(
      {.end = planted(Bug::kReleasedUnarchived) ? index_.end() : std::min(end, index_.end())});
  if (index_.ready()) return;
  // This releases nothing, and asks where the source's stream ends.
  port_.release(stream_, {});
  start();
}

void StripeFeed::set_progress(Offset secured, const std::vector<Address>& takers) {
  secured_ = secured;
  takers_ = takers;
}

pieces::Progress StripeFeed::progress() const {
  pieces::Progress progress = index_.progress(secured_);
  progress.takers = takers_;
  return progress;
}

// Only what is released can be seen to be lost, and the operator waits for that.
bool StripeFeed::full() {
  return env_.now() < full_until_ || is_giving_up();
}

bool StripeFeed::is_stranded() const {
  return reader_ != nullptr && reader_->due() < stranded_to_;
}

bool StripeFeed::is_giving_up() const {
  return (reader_ != nullptr && reader_->due() < given_up_to_) ||
         index_.begin() < std::min(stranded_to_, given_up_to_);
}

bool StripeFeed::awaits_unknown_keeper() const {
  return is_stranded() || is_giving_up();
}

void StripeFeed::give_up_unknown_keepers() {
  if (is_stranded() && stranded_to_ > given_up_to_) given_up_to_ = index_.end();
}

std::string StripeFeed::trouble() const {
  if (!is_stranded()) return {};
  return "Archiving waits for events that only a log node which this host does not know can have. "
         "Reload the facility file that adds it, or if it is lost, see `halvard archive check`.";
}

pieces::Release StripeFeed::exchange(const pieces::Release& known, bool full) {
  heard_ = true;
  if (full) full_until_ = env_.now() + pieces::kMostPatience;
  index_.learn(known);
  start();
  return index_.release();
}

void StripeFeed::start() {
  const std::optional<store::OffsetRange> records = port_.in_log(stream_);
  if (heard_ && records) index_.start(records->end);
}

}  // namespace halvard::archive
