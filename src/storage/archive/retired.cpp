#include "storage/archive/retired.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "formats/log_slicing.hpp"
#include "storage/archive/marks.hpp"
#include "storage/log/placement.hpp"

namespace halvard::archive {
namespace {

/// A claim is believed for so long.
constexpr Duration kClaimKeptFor = 10s;
/// Copies are never given up, so a silent archiver gets the time to reboot.
constexpr Duration kGoneAfter = 60s;
/// After a failed write it leaves the copying to others for so long.
constexpr Duration kRestAfterFailure = 30s;
constexpr Duration kPapersPatience = 5s;

std::string instrument_of(const std::string& stream) {
  return stream.substr(0, stream.find('/'));
}

void find_streams(const Options& options, const std::string& name, std::set<std::string>& found) {
  try {
    for (const std::string& item :
         options.file_system->list(stream_directory(options.directory, name))) {
      if (item.ends_with(".entries")) {
        found.insert(name);
      } else if (!item.ends_with(".table")) {
        find_streams(options, fmt::format("{}/{}", name, item), found);
      }
    }
  } catch (const std::system_error&) {
    // It is no directory.
    return;
  }
}

/// Whether its host is drained or has a successor.
bool is_leaving(const log::Roster& roster, const Address& archiver) {
  const auto beside = roster.beside.find(archiver);
  return beside != roster.beside.end() &&
         std::ranges::count(log::ring_of(roster), log::number_of(beside->second).value_or(0)) == 0;
}

}  // namespace

std::set<std::string> find_retired_streams(const Options& options) {
  std::set<std::string> found;
  FileSystem& files = *options.file_system;
  try {
    for (const std::string& name : files.list(stream_directory(options.directory, ""))) {
      if (std::ranges::count(options.instruments, name, &Instrument::name) > 0) continue;
      // In a folder that somebody has renamed, every chunk would pass for damaged.
      if (!files.list(marks_directory(options.directory, name)).empty() ||
          (options.load_description && options.load_description(name))) {
        find_streams(options, name, found);
      }
    }
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
  return found;
}

std::set<std::string> Retired::Known::streams() const {
  std::set<std::string> all;
  for (const auto& [archiver, heard] : holdings) {
    for (const auto& [stream, held] : heard.first.held) all.insert(stream);
  }
  return all;
}

RetiredCensus Retired::Known::census(const std::string& stream) const {
  std::vector<const RetiredHolding*> all;
  all.reserve(holdings.size());
  for (const auto& [archiver, heard] : holdings) all.push_back(&heard.first);
  return {std::move(all), stream};
}

Retired::Retired(Context& context, const Options& options) : context_(context), options_(options) {
  const Directory& directory = *context.directory;
  for (const auto& [stream, files] : directory.streams) {
    const std::string instrument = instrument_of(stream);
    if (is_filed(instrument) || known_.contains(instrument)) continue;
    known(instrument).deletions =
        load_deletions(*directory.files, directory.path, instrument).all.size();
  }
  tick();
}

bool Retired::is_filed(const std::string& instrument) const {
  return std::ranges::count(options_.instruments, instrument, &Instrument::name) > 0;
}

bool Retired::has(const std::string& stream) const {
  return !is_filed(instrument_of(stream));
}

Retired::Known& Retired::known(const std::string& instrument) {
  Known& one = known_[instrument];
  for (const Address& archiver : roster_.archivers) {
    one.heard_at.try_emplace(archiver, context_.env.now());
  }
  return one;
}

RetiredHolding Retired::own_holding(const std::string& instrument, const Known& known) const {
  const Address& own = context_.env.address();
  const bool rests = !fault_.empty() && context_.env.now() - failed_at_ < kRestAfterFailure;
  RetiredHolding holding{.from = own,
                         .instrument = instrument,
                         .machine = options_.machine.empty() ? own : options_.machine,
                         .counts = !context_.unsound && !is_leaving(roster_, own),
                         .has_room = !context_.nearly_full && context_.room_bytes > 0 && !rests,
                         .filed = is_filed(instrument),
                         .deletions = known.deletions};
  for (const auto& [stream, files] : context_.directory->streams) {
    if (holding.filed || instrument_of(stream) != instrument) continue;
    if (log::Ranges held = files->held(); !held.empty()) holding.held[stream] = std::move(held);
  }
  return holding;
}

// An archiver that has nothing speaks for as long as it hears of something.
void Retired::tick() {
  const Instant now = context_.env.now();
  const Address& own = context_.env.address();
  for (auto& [instrument, one] : known_) {
    std::erase_if(one.holdings,
                  [now](const auto& heard) { return now - heard.second.second > kClaimKeptFor; });
    one.holdings[own] = {own_holding(instrument, one), now};
    if (one.streams().empty()) continue;
    const Packet packet = Packet::of(one.holdings[own].first);
    for (const Address& archiver : roster_.archivers) {
      if (archiver != own) context_.port.send(archiver, packet);
    }
  }
  if (!copying_.waiting()) copy_next();
}

bool Retired::handle(const Message& message) {
  return dispatch(
      message,
      [this](RetiredHolding holding) {
        Known& one = known(holding.instrument);
        auto& heard = one.holdings[holding.from];
        heard.second = one.heard_at[holding.from] = context_.env.now();
        heard.first = std::move(holding);
      },
      [this](const RetiredPapersRequest& request) { send_papers(request); },
      [this](RetiredPapers papers) { take_papers(std::move(papers)); });
}

/// Not while the hosts disagree on the file, nor while a copy may yet turn up.
bool Retired::may_copy(const Known& known) const {
  return std::ranges::all_of(known.heard_at, [&](const auto& heard) {
    const auto holding = known.holdings.find(heard.first);
    if (holding != known.holdings.end()) return !holding->second.first.filed;
    return context_.env.now() - heard.second > kGoneAfter;
  });
}

void Retired::copy_next() {
  for (auto& [instrument, one] : known_) {
    one.holdings[context_.env.address()] = {own_holding(instrument, one), context_.env.now()};
    if (may_copy(one) && copy_from(instrument, one)) return;
  }
}

// It takes any hole, so that one which cannot be filled holds up no other.
bool Retired::copy_from(const std::string& instrument, const Known& known) {
  Env& env = context_.env;
  std::vector<std::pair<std::string, OffsetRange>> due;
  for (const std::string& stream : known.streams()) {
    for (const OffsetRange& range : known.census(stream).due_from(env.address())) {
      due.emplace_back(stream, range);
    }
  }
  if (due.empty()) return false;
  const auto& [stream, range] = due[env.random() % due.size()];
  if (!context_.directory->streams.contains(stream)) {
    unopened_.merge(known.streams());
    return false;
  }
  std::vector<Address> holders = known.census(stream).holders_of(range.begin);
  if (known.has_papers) {
    copy(stream, range, holders[env.random() % holders.size()]);
    return true;
  }
  const Address best = std::ranges::max(
      holders, {}, [&](const Address& one) { return known.holdings.at(one).first.deletions; });
  context_.port.send(best, Packet::of(RetiredPapersRequest{env.address(), instrument}));
  copying_ = env.after(kPapersPatience, [] {});
  return true;
}

// It rests for as long as it works, which leaves the disk and the network to live traffic.
void Retired::copy(const std::string& stream, OffsetRange range, const Address& holder) {
  const Instant began = context_.env.now();
  copying_ = context_.port.fetch_from(holder, stream, range, [=, this](auto entries) {
    if (!entries || entries->empty()) return;
    copying_ = attempt(
        context_.env,
        [directory = context_.directory, stream, entries = std::move(*entries)] {
          const Instrument instrument{.name = instrument_of(stream)};
          if (stream == instrument.frame_stream())
            mark_finished_runs(*directory, instrument.name, entries);
          StreamFiles& files = *directory->streams.at(stream);
          files.write(entries);
          files.secure();
        },
        [this, began](const std::string& failure) {
          fault_ = failure;
          failed_at_ = context_.env.now();
          copying_ = context_.env.after(context_.env.now() - began, [this] { copy_next(); });
        });
  });
}

void Retired::send_papers(const RetiredPapersRequest& request) {
  if (sending_.waiting() || !known_.contains(request.instrument)) return;
  const auto papers = std::make_shared<RetiredPapers>(RetiredPapers{request.instrument});
  sending_ = attempt(
      context_.env,
      [directory = context_.directory, load = options_.load_description, papers] {
        papers->deletions =
            load_deletions(*directory->files, directory->path, papers->instrument).all;
        if (load) papers->description = load(papers->instrument);
      },
      [this, to = request.from, papers](const std::string& failure) {
        if (failure.empty()) context_.port.send(to, Packet::of(*papers));
      });
}

// Lists are not merged, since one may be of an undone history. The deletions are left pending, and
// so are checked and carried out if the instrument returns.
void Retired::take_papers(RetiredPapers papers) {
  const std::string instrument = papers.instrument;
  if (!known_.contains(instrument) || is_filed(instrument)) return;
  const auto count = std::make_shared<uint64_t>();
  copying_ = attempt(
      context_.env,
      [directory = context_.directory, load = options_.load_description,
       save = options_.save_description, papers = std::move(papers), count] {
        const std::string& name = papers.instrument;
        if (save && papers.description && !load(name)) save(name, *papers.description);
        Deletions own = load_deletions(*directory->files, directory->path, name);
        if (own.all.empty()) {
          for (const Deletion& one : papers.deletions) own.add(one);
          save_deletions(*directory->files, directory->path, name, own);
        }
        *count = own.all.size();
      },
      [this, instrument, count](const std::string& failure) {
        fault_ = failure;
        failed_at_ = context_.env.now();
        if (!failure.empty()) return;
        known_.at(instrument).has_papers = true;
        known_.at(instrument).deletions = *count;
      });
}

void Retired::add_to(Report& report) const {
  for (const auto& [instrument, one] : known_) {
    const auto own = one.holdings.find(context_.env.address());
    if (own == one.holdings.end()) continue;
    const RetiredHolding& holding = own->second.first;
    uint64_t entries = 0;
    for (const auto& [stream, held] : holding.held) {
      const uint64_t scarce = log::size_of(log::in_both(held, one.census(stream).scarce()));
      entries += scarce;
      report.metrics["archive_streams_needed"] += scarce > 0 || holding.counts ? 1 : 0;
    }
    // The file is still being changed from host to host.
    const auto filed = [](const auto& heard) { return heard.second.first.filed; };
    if (entries == 0 || std::ranges::any_of(one.holdings, filed)) continue;
    report.problems.push_back(fmt::format(
        "{} entries of {}, which has left the facility file, lack a second copy. An archiver on "
        "another host that has a fifth of its room left makes one.",
        entries, instrument));
  }
  if (!fault_.empty() && context_.env.now() - failed_at_ < kRestAfterFailure) {
    report.problems.push_back(fmt::format(
        "Copying the archive of an instrument that has left the facility file fails: {}.", fault_));
  }
}

}  // namespace halvard::archive
