// Says in an export what it holds, and reads that back.

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include "adapters/nexus/export.hpp"
#include "base/error.hpp"
#include "pipeline/frames/late_events.hpp"
#include "platform/files.hpp"

namespace halvard::nexus {
namespace {

constexpr const char* kIdentityLabel = "halvard_run";
/// For each source: its number, its events, its late events, and those that had been deleted.
constexpr const char* kHeldLabel = "halvard_events";
constexpr const char* kDoubtsLabel = "halvard_doubts";
constexpr const char* kResultsLabel = "halvard_results";
constexpr const char* kLateLabel = "halvard_late_ns";
constexpr off_t kChecksumStepBytes = off_t{1} << 20;
/// A log's writes on the same disk wait for as much.
constexpr off_t kReadAheadBytes = off_t{2} << 20;
constexpr off_t kKeptHeadBytes = off_t{32} << 20;

uint64_t events_in(const Node& root, const std::vector<std::string>& groups) {
  uint64_t events = 0;
  for (const std::string& path : groups) {
    const Node group = root.child(path);
    const Node times = group.child("event_time_offset");
    if (times.size() == 0) continue;
    times.require_stored();
    if (const std::optional<Node> ids = group.find("event_id")) {
      ids->require_stored();
      if (ids->size() != times.size()) group.fail("was not written whole");
    }
    events += times.size();
  }
  return events;
}

}  // namespace

uint64_t checksum_of_file(const std::filesystem::path& file) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_64bits_reset(state.get());
  const shell::Descriptor in(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<char> step(kChecksumStepBytes);
  ::posix_fadvise(in.get(), 0, 0, POSIX_FADV_RANDOM);
  // Most of the file has left the page cache, and should not fill it again.
  for (off_t done = 0, asked = 0;;) {
    for (; asked < done + kReadAheadBytes; asked += kChecksumStepBytes)
      ::posix_fadvise(in.get(), asked, kChecksumStepBytes, POSIX_FADV_WILLNEED);
    const ssize_t got = ::read(in.get(), step.data(), step.size());
    if (got < 0) throw Error("cannot read {} back: {}", file.string(), shell::last_error());
    if (got == 0) return XXH3_64bits_digest(state.get());
    XXH3_64bits_update(state.get(), step.data(), static_cast<size_t>(got));
    if (done >= kKeptHeadBytes) ::posix_fadvise(in.get(), done, got, POSIX_FADV_DONTNEED);
    done += got;
  }
}

std::string identity_of(const Instrument& instrument, const offline::Run& run) {
  return fmt::format("{:016x}", checksum(encode(std::pair(instrument.name, run.landmark)).span()));
}

int64_t newest_late_ns(const offline::Run& run) {
  int64_t newest = 0;
  for (const auto& [source, late] : run.late.sources) newest = std::max(newest, late.received_ns);
  return newest;
}

void write_label(const Node& root, const Instrument& instrument, const offline::Run& run,
                 const WrittenEvents& written) {
  root.set(kIdentityLabel, identity_of(instrument, run));
  if (const uint64_t doubts = amount_of_late_doubt(run.summary); doubts > 0)
    root.set(kDoubtsLabel, std::to_string(doubts));
  if (run.results.changes > 0) root.set(kResultsLabel, std::to_string(run.results.changes));
  if (const int64_t late_ns = newest_late_ns(run); late_ns != 0)
    root.set(kLateLabel, std::to_string(late_ns));
  std::vector<double> rows;
  for (const auto& [source, its] : written) {
    const catalogue::ExportedSource& held = its.meant;
    for (const uint64_t number : {uint64_t{source}, held.events, held.late, held.late_deleted})
      rows.push_back(static_cast<double>(number));
  }
  if (!rows.empty()) root.set_numbers(kHeldLabel, rows);
}

std::optional<Label> read_label(const std::filesystem::path& file) try {
  const Node root = Node::open(file);
  Label label{root.attribute(kIdentityLabel)};
  label.doubts = std::strtoull(root.attribute(kDoubtsLabel).c_str(), nullptr, 10);
  label.results = std::strtoull(root.attribute(kResultsLabel).c_str(), nullptr, 10);
  if (const std::string late_ns = root.attribute(kLateLabel); !late_ns.empty())
    label.late_ns = std::strtoll(late_ns.c_str(), nullptr, 10);
  std::vector<uint64_t> rows;
  for (const double number : root.attribute_numbers(kHeldLabel)) {
    if (!(number >= 0) || number > 0x1p53) return std::nullopt;
    rows.push_back(static_cast<uint64_t>(number));
  }
  for (size_t at = 0; at + 4 <= rows.size(); at += 4)
    label.sources[static_cast<SourceIndex>(rows[at])] = {rows[at + 1], rows[at + 2], rows[at + 3]};
  return label;
} catch (const Error&) {
  return std::nullopt;
}

catalogue::Manifest read_back(const std::filesystem::path& file, const Instrument& instrument,
                              const WrittenEvents& written) {
  catalogue::Manifest manifest{.bytes = std::filesystem::file_size(file),
                               .checksum = checksum_of_file(file)};
  const Node root = Node::open(file);
  for (const auto& [source, its] : written) {
    catalogue::ExportedSource& found = manifest.sources[source] = its.meant;
    found.events = events_in(root, its.groups);
    found.late = events_in(root, its.late_groups);
    if (found.events == its.meant.events && found.late == its.meant.late) continue;
    throw Error("{} events and {} late ones of '{}' were written, but the file has {} and {}",
                its.meant.events, its.meant.late, instrument.sources[source].name, found.events,
                found.late);
  }
  return manifest;
}

}  // namespace halvard::nexus
