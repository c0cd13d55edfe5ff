#include "adapters/nexus/automatic_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/units.hpp"
#include "model/instrument/export_pattern.hpp"
#include "pipeline/frames/late_events.hpp"
#include "platform/files.hpp"

namespace halvard::nexus {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxNamesakes = 1000;
constexpr uint64_t kComparedAtOnce = uint64_t{1} << 20;

fs::path path_by_pattern(const Instrument& instrument, const RunSummary& run) {
  const std::string start = run.exposure.pulses > 0 ? format_time(run.start_ns) : "";
  std::map<std::string, std::string> values{{"instrument", instrument.name},
                                            {"run", std::to_string(run.plan.id)},
                                            {"title", run.plan.title},
                                            {"date", start.substr(0, start.find('T'))},
                                            {"year", start.substr(0, start.find('-'))}};
  for (const auto& [name, field] : run.plan.fields) values.emplace(name, field.text());
  return fs::path(fill_export_pattern(instrument.export_pattern, values)).lexically_normal();
}

fs::path with_ending(const fs::path& path, const std::string& ending) {
  return path.parent_path() / (path.stem().string() + ending + path.extension().string());
}

fs::path namesake(const fs::path& path, int number) {
  return with_ending(path, number == 1 ? "" : fmt::format(".{}", number));
}

/// Nothing unless it is a file of that run.
std::optional<Label> held_by(const fs::path& path, const std::string& identity) {
  const auto label =
      fs::is_regular_file(fs::symlink_status(path)) ? read_label(path) : std::nullopt;
  return label && label->identity == identity ? label : std::nullopt;
}

/// Their number cannot tell: a file from before a restore may have as many that were undone.
bool lacks_newer_late(const Label& file, const offline::Run& run) {
  return file.late_ns && *file.late_ns < newest_late_ns(run);
}

void make_lasting_folder(const fs::path& folder) {
  std::error_code failure;
  if (fs::is_directory(folder, failure)) return;
  make_lasting_folder(folder.parent_path());
  fs::create_directory(folder, failure);
  if (failure) throw Error("cannot make the folder {}: {}", folder.string(), failure.message());
  shell::sync_path(folder.parent_path());
}

bool begins_with(const Node& list, const Node& start) {
  if (list.size() < start.size()) return false;
  for (uint64_t first = 0; first < start.size(); first += kComparedAtOnce) {
    std::vector<double> own(std::min(kComparedAtOnce, start.size() - first));
    std::vector<double> other(own.size());
    list.read(first, std::span(own));
    start.read(first, std::span(other));
    if (own != other) return false;
  }
  return true;
}

/// Their numbers cannot tell, since a run may gain others after a restore. They are in the order in
/// which they were saved, so a fuller file of the same history begins with the same ones.
bool has_late_events_of(const fs::path& file, const fs::path& other) try {
  const Node entry = Node::open(file).child("entry");
  const Node others = Node::open(other).child("entry");
  for (const char* kind : {kLateEvents, kUnplacedEvents}) {
    if (!others.has(kind)) continue;
    for (const std::string& source : others.child(kind).names()) {
      for (const char* column : {"event_id", "event_time_offset", kPulseIdLog}) {
        const std::string path = fmt::format("{}/{}/{}", kind, source, column);
        const std::optional<Node> start = others.find(path);
        if (start && !begins_with(entry.child(path), *start)) return false;
      }
    }
  }
  return true;
} catch (const Error&) {
  return false;
}

/// Returns false if the name is taken. Some file systems have only one of the two ways.
bool name_if_free(const fs::path& file, const fs::path& name) {
  if (::renameat2(AT_FDCWD, file.c_str(), AT_FDCWD, name.c_str(), RENAME_NOREPLACE) == 0 ||
      (errno != EEXIST && ::link(file.c_str(), name.c_str()) == 0)) {
    return true;
  }
  if (errno == EEXIST) return false;
  throw Error("cannot give the file the name {}: {}", name.string(), shell::last_error());
}

/// Held from the look at a file to its replacement, so that no fuller one comes in between.
shell::Descriptor lock_replacements_in(const fs::path& folder) {
  const fs::path path = folder / ".halvard.lock";
  shell::Descriptor lock(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0666));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0)
    throw Error("cannot lock {}: {}", path.string(), shell::last_error());
  return lock;
}

}  // namespace

AutomaticFile::AutomaticFile(const Instrument& instrument, const offline::Run& run,
                             bool is_supplement, uint32_t writer)
    : identity_(identity_of(instrument, run)),
      writers_(instrument.processes.exporters),
      first_(path_by_pattern(instrument, run.summary)),
      wanted_(with_ending(first_, is_supplement ? ".late" : "")),
      partial_(partial_of(writer)),
      recorded_(is_supplement ? run.supplements : run.files) {
  make_lasting_folder(wanted_.parent_path());
  fs::remove(partial_);
}

AutomaticFile::~AutomaticFile() {
  std::error_code ignored;
  fs::remove(partial_, ignored);
}

fs::path AutomaticFile::partial_of(uint32_t writer) const {
  return wanted_.parent_path() /
         fmt::format(".{}.{}.{}.partial", wanted_.filename().string(), identity_, writer);
}

int AutomaticFile::first_unused_number(const catalogue::Manifest& manifest) const {
  for (const catalogue::Manifest& earlier : recorded_) {
    for (int number = 1; earlier.automatic && number <= kMaxNamesakes; ++number) {
      if (namesake(wanted_, number) == earlier.path)
        return holds_all(manifest.sources, earlier.sources) ? number : number + 1;
    }
  }
  return 1;
}

fs::path AutomaticFile::publish(const catalogue::Manifest& manifest,
                                const IsUndone& is_undone) const {
  const int unused = first_unused_number(manifest);
  for (int number = 1; number <= kMaxNamesakes; ++number) {
    fs::path path = namesake(wanted_, number);
    const bool is_named = number >= unused && name_if_free(partial_, path);
    if (!is_named && !takes_over(path, manifest, is_undone)) continue;
    // The others' hosts may be gone for good.
    std::error_code ignored;
    for (uint32_t writer = 0; writer < writers_; ++writer) fs::remove(partial_of(writer), ignored);
    shell::sync_path(path.parent_path());
    return path;
  }
  throw Error("other files have the name {} and {} like it", wanted_.string(), kMaxNamesakes);
}

std::optional<AutomaticFile::Found> AutomaticFile::find_first_with_all(
    const offline::Run& run, const catalogue::Manifest& supplement) const {
  catalogue::Manifest first = supplement;
  for (auto& [source, held] : first.sources) {
    if (held.late > 0) return std::nullopt;
    held.events = run.summary.exposure.tallies_of(source).saved;
    held.late = std::exchange(held.late_deleted, 0);
  }
  const auto has_all = [&run](const auto& file, const auto& own) {
    return file.first == own.first && file.second.events == own.second.events &&
           file.second.late_deleted == 0 &&
           (run.deleted_by ? file.second.late >= own.second.late
                           : file.second.late == own.second.late);
  };
  for (int number = 1; fs::exists(fs::symlink_status(namesake(first_, number))); ++number) {
    const fs::path path = namesake(first_, number);
    const std::optional<Label> held = held_by(path, identity_);
    if (!held || held->doubts < first.doubts || held->results < first.results ||
        lacks_newer_late(*held, run) || !std::ranges::equal(held->sources, first.sources, has_all))
      continue;
    first.path = path;
    first.bytes = fs::file_size(path);
    first.checksum = checksum_of_file(path);
    return Found{first, held->sources};
  }
  return std::nullopt;
}

std::optional<AutomaticFile::Found> AutomaticFile::find_fullest(const offline::Run& run) const {
  catalogue::Manifest best{.landmark = run.landmark, .host = name_of_this_host()};
  catalogue::HeldEvents all;
  uint64_t most = 0;
  for (int number = 1; fs::exists(fs::symlink_status(namesake(first_, number))); ++number) {
    const fs::path path = namesake(first_, number);
    const Label label = held_by(path, identity_).value_or(Label());
    uint64_t events = 0;
    for (const auto& [source, held] : label.sources) events += held.events + held.late;
    if (events <= most) continue;
    most = events;
    best.path = path;
    best.sources = all = label.sources;
    for (auto& [source, held] : best.sources)
      held.late = lacks_newer_late(label, run) ? 0 : held.late;
    best.doubts = std::min(label.doubts, amount_of_late_doubt(run.summary));
    best.results = label.results <= run.results.changes ? label.results : 0;
  }
  if (most == 0) return std::nullopt;
  best.bytes = fs::file_size(best.path);
  best.checksum = checksum_of_file(best.path);
  best.automatic = true;
  return Found{best, all};
}

std::optional<AutomaticFile::Found> AutomaticFile::find_grown(const Instrument& instrument,
                                                              const offline::Run& run,
                                                              catalogue::Manifest recorded) {
  const std::optional<Label> label = held_by(recorded.path, identity_of(instrument, run));
  const auto has_more = [&recorded](const auto& source) {
    return source.second.late > recorded.of(source.first).late;
  };
  if (!label || !holds_all(label->sources, recorded.sources) ||
      (label->doubts <= recorded.doubts && label->results <= recorded.results &&
       std::ranges::none_of(label->sources, has_more))) {
    return std::nullopt;
  }
  const uint64_t checksum = checksum_of_file(recorded.path);
  if (std::exchange(recorded.checksum, checksum) == checksum) return std::nullopt;
  recorded.bytes = fs::file_size(recorded.path);
  recorded.recounted = false;
  return Found{recorded, label->sources};
}

bool AutomaticFile::takes_over(const fs::path& path, const catalogue::Manifest& manifest,
                               const IsUndone& is_undone) const {
  if (!held_by(path, identity_)) return false;
  if (fs::file_size(path) == manifest.bytes && checksum_of_file(path) == manifest.checksum)
    return true;
  const shell::Descriptor lock = lock_replacements_in(path.parent_path());
  const std::optional<Label> old = held_by(path, identity_);
  if (!old) return false;
  const bool keeps_all = manifest.doubts >= old->doubts && manifest.results >= old->results &&
                         holds_all(manifest.sources, old->sources) &&
                         has_late_events_of(partial_, path);
  const bool adds_none = old->doubts >= manifest.doubts && old->results >= manifest.results &&
                         holds_all(old->sources, manifest.sources) &&
                         has_late_events_of(path, partial_);
  if (adds_none && !keeps_all && !is_undone(path))
    throw Error("{} has more late events, doubts or results by now", path.string());
  if (adds_none || !keeps_all) return false;
  fs::rename(partial_, path);
  return true;
}

}  // namespace halvard::nexus
