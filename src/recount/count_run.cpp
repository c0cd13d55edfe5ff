#include <algorithm>

#include "base/error.hpp"
#include "pieces/names.hpp"
#include "recount/recount.hpp"
#include "recount/remote_count.hpp"
#include "shell/real_env.hpp"

namespace halvard::recount {
namespace {

constexpr uint64_t kMaxSumsBytes = uint64_t{2} << 30;
/// A long run is counted in sections of about this many records, whose pieces are listed in memory.
constexpr uint64_t kSectionRecords = 100'000;
/// Over a network, records that only list their events are read many at a time.
constexpr double kRemoteStretchEvents = 16e6;

class RunCount {
 public:
  RunCount(History& history, const Run& run, Rules rules, const Progress& progress)
      : history_(history),
        instrument_(history.instrument()),
        run_(run),
        progress_(progress),
        counter_(instrument_, std::move(rules)),
        here_(counter_, kMaxSumsBytes, [this] { show(); }),
        total_(counter_.zero()),
        announced_(instrument_.sources.size()) {
    const Directories& directories = history.directories();
    if (directories.running.empty()) return;
    env_.emplace("recount", *directories.network);
    remote_.emplace(*env_, directories.running,
                    CountRules{instrument_.name, counter_.geometry_hash(), counter_.rules()},
                    total_);
  }

  Sums count() {
    for (const std::vector<Stretch>& section : sections()) count_pieces(list_pieces(section));
    total_.add(here_.total());
    for (SourceIndex source = 0; source < run_.not_live.size(); ++source) {
      total_.add_gaps(source, {}, {run_.not_live[source]});
      if (total_.tallies[source].saved == announced_[source]) continue;
      throw Error("the records of {} announce {} events, but {} were found",
                  instrument_.stream_of(source), announced_[source].load(),
                  total_.tallies[source].saved);
    }
    show();
    return std::move(total_);
  }

 private:
  void show() { progress_(inline_events_ + here_.events() + (remote_ ? remote_->events() : 0)); }

  /// Each has a part of every source, so that every archiver has work.
  std::vector<std::vector<Stretch>> sections() const {
    uint64_t records = 0;
    for (const auto& [begin, end] : run_.entries) records += end - begin;
    std::vector<std::vector<Stretch>> all(1 + records / kSectionRecords);
    for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
      if (!instrument_.sources[source].has_events()) continue;
      const std::vector<Stretch> stretches =
          remote_ ? stretches_of(run_, source, kRemoteStretchEvents) : stretches_of(run_, source);
      for (size_t index = 0; index < stretches.size(); ++index) {
        all[index * all.size() / stretches.size()].push_back(stretches[index]);
      }
    }
    return all;
  }

  /// Counts what the records hold themselves, and returns the pieces that they list, by stripe.
  std::vector<PieceList> list_pieces(const std::vector<Stretch>& section) {
    std::vector<std::vector<std::vector<ListedPiece>>> listed(section.size());
    here_.for_each(section.size(), [&](size_t task, Sums& sums) {
      const SourceIndex source = section[task].source;
      read_stretch(
          history_, run_, section[task],
          [&](const Record& record, const Bytes& blocks) {
            take(source, record, blocks, sums, listed[task]);
          },
          [&](const Record& record, const Bytes& /*late*/) {
            sums.add_gaps(source, record.gaps_at, record.gaps);
          });
    });
    std::map<std::pair<SourceIndex, uint32_t>, std::vector<ListedPiece>> joined;
    for (size_t task = 0; task < section.size(); ++task) {
      for (uint32_t stripe = 0; stripe < listed[task].size(); ++stripe) {
        std::ranges::copy(std::exchange(listed[task][stripe], {}),
                          std::back_inserter(joined[{section[task].source, stripe}]));
      }
    }
    std::vector<PieceList> lists;
    for (auto& [key, found] : joined) {
      lists.push_back({key.first,
                       pieces::stripe_stream(instrument_.stream_of(key.first), key.second),
                       std::move(found)});
    }
    return lists;
  }

  void take(SourceIndex source, const Record& record, const Bytes& blocks, Sums& sums,
            std::vector<std::vector<ListedPiece>>& by_stripe) {
    const Pulse pulse = record.pulse;
    const PulseFacts facts{pulse, run_.window_of(pulse).settings_version, run_.vetoed(pulse),
                           run_.undeclared(pulse), run_.is_binned(source, pulse)};
    announced_[source] += record.events;
    if (!blocks.empty()) inline_events_ += counter_.count(source, facts, blocks, sums);
    const pieces::Listing& listing = record.listing;
    by_stripe.resize(std::max(by_stripe.size(), listing.pieces.size()));
    for (uint32_t stripe = 0; stripe < listing.pieces.size(); ++stripe) {
      const pieces::Listed& piece = listing.pieces[stripe];
      by_stripe[stripe].push_back(
          {listing.number(stripe), listing.mark, piece.hash, piece.blocks, facts});
    }
  }

  void count_pieces(std::vector<PieceList> lists) {
    if (remote_) {
      remote_->add(lists);
      while (!env_->run_until([this] { return remote_->done(); }, 100ms)) show();
      lists = remote_->take_uncounted();
    }
    const std::vector<PieceList> wrong =
        here_.count(lists, [this](const std::string& stripe, const ListedPiece& first, Offset end) {
          return history_.read_stripe(stripe, first.mark, {first.number, end});
        });
    if (!wrong.empty()) refuse_piece(wrong.front().stripe, wrong.front().pieces.front().number);
  }

  History& history_;
  const Instrument& instrument_;
  const Run& run_;
  const Progress& progress_;
  Counter counter_;
  ParallelCount here_;
  Sums total_;
  /// By source, the events of its records.
  std::vector<std::atomic<uint64_t>> announced_;
  std::atomic<uint64_t> inline_events_ = 0;
  std::optional<shell::RealEnv> env_;
  std::optional<RemoteCount> remote_;
};

}  // namespace

Sums count_run(History& history, const Run& run, std::vector<HistogramSpan> histograms,
               const Progress& progress) {
  refuse_if_lost(history.instrument(), run);
  Rules rules{std::move(histograms)};
  for (const auto& [version, settings] : run.settings) rules.masks[version] = settings.mask;
  return RunCount(history, run, std::move(rules), progress).count();
}

}  // namespace halvard::recount
