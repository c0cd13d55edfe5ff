#include "serve/offline/undone.hpp"

#include <set>
#include <system_error>

#include "serve/offline/entries.hpp"
#include "serve/offline/late.hpp"
#include "serve/offline/remote_archives.hpp"

namespace halvard::offline {
namespace {

using archive::Deletion;
using InLog = std::function<std::vector<log::Entry>(Offset)>;

/// An entry of the log by which the files have left its history.
std::optional<Offset> find_contradiction(archive::StreamFiles& files, Offset committed,
                                         const InLog& in_log) {
  for (log::Ranges open = log::in_both(files.held(), log::gaps({}, {Offset{}, committed}));
       !open.empty();) {
    const Offset last = open.back().end - 1;
    const std::vector<log::Entry> logged = in_log(last);
    if (logged.empty()) break;
    const std::vector<log::Entry> own = files.read(last, 1);
    if (!own.empty() && own.front().deleted == 0)
      return archive::differ(own.front(), logged.front()) ? std::optional(last) : std::nullopt;
    open = log::without(open, {files.extent_from(last).value().offsets});
  }
  return std::nullopt;
}

std::vector<archive::Deletions> lists_in(const Directories& directories,
                                         const std::string& instrument) {
  std::vector<archive::Deletions> lists;
  for (const auto& [directory, files] : directories.archives) {
    try {
      lists.push_back(archive::load_deletions(*files, directory, instrument));
    } catch (const std::system_error&) {
      // The list is in another archive too.
      continue;
    }
  }
  if (!directories.remote) return lists;
  for (const auto& [archiver, survey] : directories.remote->surveys())
    lists.push_back({.all = survey->deletions, .late_batches = survey->late_batches});
  return lists;
}

template <class Head>
Agreement agreement_at(const History& history, const std::string& stream, Offset offset,
                       const std::function<bool(const Head&)>& is_meant) {
  const std::optional<log::Entry> entry = history.find(stream, offset);
  if (!entry || entry->deleted > 0) return Agreement::kUnproven;
  return is_meant(head_of<Head>(*entry, stream)) ? Agreement::kSame : Agreement::kUndone;
}

}  // namespace

bool ignore_undone(archive::StreamFiles& files, Offset committed, const InLog& in_log) {
  const std::optional<Offset> contradicted = find_contradiction(files, committed, in_log);
  if (!contradicted) return true;
  // The log has the entries from `from` on, so those that cannot be compared may go too.
  Offset from = *contradicted;
  bool first_differs = true;
  bool last_agrees = false;
  for (Offset kept; kept < from;) {
    const Offset middle = kept + (from - kept) / 2;
    const std::vector<log::Entry> logged = in_log(middle);
    const std::vector<log::Entry> own = logged.empty() ? logged : files.read(middle, 1);
    const bool compares = !own.empty() && own.front().deleted == 0;
    const bool agrees = compares && !archive::differ(own.front(), logged.front());
    if (agrees || logged.empty()) {
      kept = middle + 1;
      last_agrees = agrees;
    } else {
      from = middle;
      first_differs = compares;
    }
  }
  files.ignore_from(from);
  return last_agrees || !first_differs || from == Offset{};
}

archive::Deletions deletions_for(const History& history, RunId run, PulseRange pulses) {
  const Instrument& instrument = history.instrument();
  const std::string timing = instrument.stream_of(kTimingSource);
  std::map<log::Landmark, bool> findings;
  const auto is_undone = [&](const log::Landmark& landmark) {
    if (findings.contains(landmark)) return findings.at(landmark);
    const auto entry = history.find(timing, landmark.offset);
    return findings[landmark] = entry && entry->deleted == 0 &&
                                log::Landmark::of(landmark.offset, entry->head) != landmark;
  };
  std::vector<Deletion> all;
  std::set<uint64_t> batches;
  for (const archive::Deletions& list : lists_in(history.directories(), instrument.name)) {
    // A list is of one history, so the first landmark that is absent answers for all after it.
    // One that the timing stream has not come to is absent too.
    Offset undone = history.end(timing);
    for (const Deletion& one : list.all) {
      if (one.landmark && (one.run == run || one.is_of(run, pulses)) && is_undone(*one.landmark))
        undone = std::min(undone, one.landmark->offset);
    }
    batches.insert(list.late_batches.begin(), list.late_batches.end());
    std::ranges::copy_if(list.all, std::back_inserter(all), [undone](const Deletion& one) {
      return !one.landmark || one.landmark->offset < undone;
    });
  }
  return {.all = std::move(all), .late_batches = {batches.begin(), batches.end()}};
}

size_t count_deletions(const History& history, RunId id) {
  std::set<decltype(Deletion().key())> orders;
  for (const auto& list : lists_in(history.directories(), history.instrument().name)) {
    for (const Deletion& one : list.all) {
      if (one.run == id) orders.insert(one.key());
    }
  }
  return orders.size();
}

// Two histories that share an entry share all before it, so a source's last one answers for all.
Agreement agreement_with(const History& history, const Run& run) {
  const Instrument& instrument = history.instrument();
  Agreement all =
      uncounted_late(run.summary, run.late) > 0 ? Agreement::kUnproven : Agreement::kSame;
  const auto check_record = [&](Offset at, const auto& is_meant) {
    const auto is_its = [&](const catalogue::Entry& entry) { return is_meant(entry.record); };
    all = std::max(
        all, agreement_at<catalogue::Entry>(history, instrument.catalogue_stream(), at, is_its));
  };
  if (run.late.at) {
    check_record(*run.late.at, [&run](const catalogue::Record& record) {
      return encode(record.late) == encode(run.late);
    });
  }
  for (const Reduction& own : run.reductions) {
    for (const std::optional<Offset> result : std::set{std::optional<Offset>(), own.result_at}) {
      check_record(result.value_or(own.order_at), [&](const catalogue::Record& record) {
        return std::ranges::any_of(record.reductions, [&](const Reduction& one) {
          return one.ordered_ns == own.ordered_ns && one.result_at == result;
        });
      });
    }
  }
  for (const auto& own : run.results.by_name) {
    if (!own.second.at) continue;
    check_record(*own.second.at, [&](const catalogue::Record& record) {
      const auto one = record.results.by_name.find(own.first);
      return one != record.results.by_name.end() && encode(one->second) == encode(own.second);
    });
  }
  for (const auto& [source, counted] : run.late.sources) {
    if (counted.received_ns == 0 || source >= instrument.sources.size()) continue;
    const auto is_last = [received_ns = counted.received_ns](const Record& record) {
      return record.received_ns == received_ns;
    };
    all = std::max(
        all, agreement_at<Record>(history, instrument.stream_of(source), counted.end - 1, is_last));
  }
  return all;
}

}  // namespace halvard::offline
