#include <algorithm>

#include "base/error.hpp"
#include "model/shares/stripe_names.hpp"
#include "platform/real_env.hpp"
#include "serve/offline/remote_archives.hpp"
#include "serve/recount/pulse_slices.hpp"
#include "serve/recount/recount.hpp"
#include "serve/recount/remote_count.hpp"

namespace halvard::recount {
namespace {

/// A long run is counted in sections of about this many records, whose pieces are listed in memory.
constexpr uint64_t kSectionRecords = 100'000;
/// Over a network, records come without their events, and so many at a time.
constexpr double kRemoteStretchEvents = 64e6;
constexpr Duration kShowEvery = 100ms;

/// Those with any of the events.
std::vector<RunningArchiver> counting_archivers(const offline::RemoteArchives& remote,
                                                const Instrument& instrument) {
  std::set<std::string> sources;
  for (SourceIndex source = 0; source < instrument.sources.size(); ++source) {
    if (instrument.sources[source].has_events()) sources.insert(instrument.stream_of(source));
  }
  std::vector<RunningArchiver> found;
  for (const auto& [address, survey] : remote.surveys()) {
    RunningArchiver archiver{address};
    for (const auto& [stream, held] : survey->held) {
      const Offset end = held.empty() ? Offset{} : held.back().end;
      if (pieces::is_stripe(stream) || sources.contains(stream))
        archiver.streams[stream] = log::in_either(held, {{end, Offset::max()}});
    }
    if (!archiver.streams.empty()) found.push_back(std::move(archiver));
  }
  return found;
}

class RunCount {
 public:
  RunCount(offline::History& history, const offline::Run& run, const PulseSlices& slices,
           Rules rules, const Progress& progress, uint64_t max_sums_bytes)
      : history_(history),
        instrument_(history.instrument()),
        run_(run),
        slices_(slices),
        progress_(progress),
        counter_(instrument_, std::move(rules)),
        here_(counter_, max_sums_bytes, [this] { attend(); }),
        total_(counter_.zero()),
        announced_(instrument_.sources.size()) {
    const std::shared_ptr<offline::RemoteArchives>& archives = history.directories().remote;
    if (!archives) return;
    env_.emplace("recount", archives->network());
    remote_.emplace(*env_, counting_archivers(*archives, instrument_),
                    CountRules{instrument_.name, counter_.geometry_hash(), counter_.rules()},
                    total_);
  }

  Sums count() {
    // The archivers count one section while the records of the next are read.
    for (const std::vector<offline::Stretch>& section : sections()) {
      const std::vector<PieceList> lists = list_pieces(section);
      if (remote_) {
        await_archivers();
        remote_->add(lists);
      } else {
        count_here(lists);
      }
    }
    if (remote_) await_archivers();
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

  /// While this thread waits for others.
  void attend() {
    if (env_) env_->run_for(1ms);
    const Instant now = std::chrono::steady_clock::now();
    if (now - shown_at_ < kShowEvery) return;
    shown_at_ = now;
    show();
  }

  /// Each has a part of every source, so that every archiver has work.
  std::vector<std::vector<offline::Stretch>> sections() const {
    uint64_t records = 0;
    for (const auto& [begin, end] : run_.entries) records += end - begin;
    std::vector<std::vector<offline::Stretch>> all(1 + records / kSectionRecords);
    for (SourceIndex source = 0; source < instrument_.sources.size(); ++source) {
      if (!instrument_.sources[source].has_events()) continue;
      const std::vector<offline::Stretch> stretches =
          remote_ ? offline::stretches_of(run_, source, kRemoteStretchEvents)
                  : offline::stretches_of(run_, source);
      for (size_t index = 0; index < stretches.size(); ++index) {
        all[index * all.size() / stretches.size()].push_back(stretches[index]);
      }
    }
    return all;
  }

  using ByStream = std::map<std::string, PieceList>;

  /// Returns the pieces that the records list. What they hold themselves is listed too if archivers
  /// are to count, and is otherwise counted.
  std::vector<PieceList> list_pieces(const std::vector<offline::Stretch>& section) {
    std::vector<ByStream> listed(section.size());
    here_.for_each(section.size(), [&](size_t task, Sums& sums) {
      const SourceIndex source = section[task].source;
      offline::read_stretch(
          history_, run_, section[task],
          [&](const Record& record, const Bytes& blocks) {
            take(source, record, blocks, sums, listed[task]);
          },
          [&](const Record& record, const Bytes& /*late*/) {
            sums.add_gaps(source, record.gaps_at, record.gaps);
          },
          remote_ ? offline::Detail::kDigest : offline::Detail::kWhole);
    });
    std::vector<PieceList> lists;
    std::map<std::string, size_t> places;
    for (ByStream& task : listed) {
      for (const auto& [stream, part] : std::exchange(task, {})) {
        const auto [place, is_new] = places.try_emplace(stream, lists.size());
        if (is_new) lists.push_back({part.source, stream});
        std::ranges::copy(part.pieces, std::back_inserter(lists[place->second].pieces));
      }
    }
    return lists;
  }

  void take(SourceIndex source, const Record& record, const Bytes& blocks, Sums& sums,
            ByStream& listed) {
    PulseFacts facts = facts_of(run_, source, record.pulse);
    facts.sorted = slices_.sorted(record.pulse);
    announced_[source] += record.events;
    const std::string stream = instrument_.stream_of(source);
    const auto list = [&](const std::string& under, const ListedPiece& piece) {
      listed.try_emplace(under, PieceList{source}).first->second.pieces.push_back(piece);
    };
    if (!blocks.empty() && remote_) {
      const offline::BodyDigest body =
          decode<offline::BodyDigest>(blocks).value_or(offline::BodyDigest());
      const auto count = static_cast<uint32_t>(1 + record.events / events::kBlockEvents);
      list(stream, {body.offset, {}, body.hash, count, facts});
    } else if (!blocks.empty()) {
      inline_events_ += counter_.count(source, facts, blocks, sums);
    }
    const pieces::Listing& listing = record.listing;
    for (uint32_t stripe = 0; stripe < listing.pieces.size(); ++stripe) {
      const pieces::Listed& piece = listing.pieces[stripe];
      list(pieces::stripe_stream(stream, stripe),
           {listing.number(stripe), listing.mark, piece.hash, piece.blocks, facts});
    }
  }

  void await_archivers() {
    while (!env_->run_until([this] { return remote_->done(); }, kShowEvery)) show();
    count_here(remote_->take_uncounted());
  }

  void count_here(std::vector<PieceList> lists) {
    // A copy may begin with the right pieces, and go on with those of another history.
    while (!lists.empty()) {
      lists = here_.count(
          lists, [this](const std::string& stream, const ListedPiece& first, Offset end) {
            return pieces::is_stripe(stream)
                       ? history_.read_stripe(stream, first.mark, first.hash, {first.number, end})
                       : history_.read(stream, first.number, end);
          });
      for (const PieceList& wrong : lists) {
        if (!pieces::is_stripe(wrong.stripe))
          offline::refuse_piece(wrong.stripe, wrong.pieces.front().number);
      }
    }
  }

  offline::History& history_;
  const Instrument& instrument_;
  const offline::Run& run_;
  const PulseSlices& slices_;
  const Progress& progress_;
  Counter counter_;
  ParallelCount here_;
  Sums total_;
  /// By source, the events of its records.
  std::vector<std::atomic<uint64_t>> announced_;
  std::atomic<uint64_t> inline_events_ = 0;
  Instant shown_at_;
  std::optional<shell::RealEnv> env_;
  std::optional<RemoteCount> remote_;
};

}  // namespace

PulseFacts facts_of(const offline::Run& run, SourceIndex source, Pulse pulse) {
  const Window& window = run.window_of(pulse);
  const auto placed = run.placed.find(window.pulses.empty() ? window.begin : pulse);
  return {pulse,
          placed == run.placed.end() ? window.settings_version : placed->second,
          run.vetoed(pulse),
          run.undeclared(pulse),
          run.is_binned(source, pulse),
          !run.is_live(source, pulse),
          window.recent_at(pulse),
          pulse - run.begin(),
          window.counts_out_of_band};
}

Sums count_run(offline::History& history, const offline::Run& run,
               std::vector<HistogramSpan> histograms, const Progress& progress,
               uint64_t max_sums_bytes) {
  offline::refuse_if_lost(history.instrument(), run);
  // Even if it had none: the records of when its sources were live went with them.
  if (run.deleted_by) {
    throw Error("the raw events of run {} were deleted by {}", run.summary.plan.id,
                *run.deleted_by);
  }
  const PulseSlices slices(history, run, std::move(histograms));
  Rules rules{slices.with_monitors()};
  for (const auto& [version, settings] : run.settings) rules.add(settings);
  Sums sums = RunCount(history, run, slices, std::move(rules), progress, max_sums_bytes).count();
  slices.finish(sums);
  return sums;
}

}  // namespace halvard::recount
