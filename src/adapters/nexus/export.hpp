#pragma once

#include <filesystem>
#include <functional>

#include "adapters/nexus/hdf5.hpp"
#include "pipeline/catalogue/manifest.hpp"
#include "serve/offline/run.hpp"

namespace halvard::nexus {

/// Told how many events are written so far. It may throw, to give up.
using ExportProgress = std::function<void(uint64_t events)>;

enum class ExportedEvents : uint8_t { kAll, kOnlyLate, kNone };

/// Writes a run as one NeXus file. `file` is replaced only once the new one is whole, synced and
/// read back.
catalogue::Manifest export_run(offline::History& history, const offline::Run& run,
                               const std::filesystem::path& file, ExportedEvents which,
                               const ExportProgress& progress);

/// The same, to a file that is then the caller's to move. The manifest has no path. After a
/// failure there is no such file.
catalogue::Manifest export_partial(offline::History& history, const offline::Run& run,
                                   const std::filesystem::path& partial, ExportedEvents which,
                                   const ExportProgress& progress);

/// Unlike its number, it does not recur after a restore or in another cluster.
std::string identity_of(const Instrument& instrument, const offline::Run& run);

/// What an export says that it is of, and holds.
struct Label {
  std::string identity;
  std::map<SourceIndex, catalogue::ExportedSource> sources;
  /// Both as in a `Manifest`.
  uint64_t doubts = 0;
  uint64_t results = 0;
  /// As `newest_late_ns` was. Earlier releases did not say.
  std::optional<int64_t> late_ns;
};
/// When the last of the run's late events was saved, or 0.
int64_t newest_late_ns(const offline::Run& run);
/// Nothing if the file is something else, or cannot be read.
std::optional<Label> read_label(const std::filesystem::path& file);

/// Both as in a `Manifest`.
uint64_t checksum_of_file(const std::filesystem::path& file);
std::string name_of_this_host();

// Its parts.

/// Where one source's events have been written, and how many.
struct WrittenSource {
  std::vector<std::string> groups;
  std::vector<std::string> late_groups;
  catalogue::ExportedSource meant;
};
using WrittenEvents = std::map<SourceIndex, WrittenSource>;

/// Throws unless the file has those events. It does not name the file or the run.
catalogue::Manifest read_back(const std::filesystem::path& file, const Instrument& instrument,
                              const WrittenEvents& written);

void write_label(const Node& root, const Instrument& instrument, const offline::Run& run,
                 const WrittenEvents& written);
/// Adds the run's fields, its holds and its sensors' means to an entry with its sample and logs.
void write_run_record(const Node& entry, const offline::Run& run);
void write_results(const Node& entry, offline::History& history, const offline::Run& run);

/// How pixel ids are stored. scippnexus loads uint32 as int32, and clamps what does not fit.
Number id_type_of(const Instrument& instrument);

/// Pulses of a run with one description and one pair of masks.
struct Period {
  Pulse begin;
  Pulse end;
  const Settings* settings = nullptr;
};
std::vector<Period> periods_of(const offline::Run& run);

class MotorLogs;

/// Writes the instrument and the sample, and returns the NXdetector of each bank.
std::vector<Node> write_geometry(const Node& entry, const Instrument& instrument,
                                 const MotorLogs& motors, const std::vector<PixelRange>& mask);
/// Writes a bank's DIFC and its pixels' places, as far as they are known. Returns the places.
std::optional<std::array<std::vector<double>, 3>> write_pixel_values(const Node& group,
                                                                     const Instrument& instrument,
                                                                     uint32_t number);
/// Adds a group for each stretch of the run with one description and one pair of masks.
void write_history(const Node& history, const Instrument& first, const offline::Run& run,
                   const MotorLogs& motors);
/// The description at the run's first pulse, with every sensor that the run had. Those that came
/// later drive nothing.
Instrument described_for(const Instrument& first, const offline::Run& run);
/// The pixels that were masked for the whole run.
std::vector<PixelRange> lasting_mask(const Instrument& instrument, const offline::Run& run);
/// Returns the NXmonitor. Monitors are numbered from 1.
Node write_monitor(const Node& entry, const Instrument& instrument, const SourceSpec& monitor,
                   int32_t number);
/// `homes` has the NXdetector of each bank, and `monitors` the NXmonitor of each source that is
/// one.
WrittenEvents write_events(const Node& entry, const std::vector<Node>& homes,
                           const std::map<SourceIndex, Node>& monitors, offline::History& history,
                           const offline::Run& run, bool only_late, const ExportProgress& progress);

void write_logs(const Node& entry, const Instrument& instrument, offline::History& history,
                const offline::Run& run);
/// Gives each source a group, and each bank and monitor the pulses and charge that it was live for.
void write_sources(const Node& entry, const std::vector<Node>& detectors,
                   const std::map<SourceIndex, Node>& monitors, const Instrument& instrument,
                   const offline::Run& run, const std::vector<RunGap>& gaps);
/// Adds a group for each bank, with what normalises its part of a sum.
void write_bank_exposures(const Node& banks, const Instrument& instrument,
                          const Exposure& exposure);
/// Gives a histogram its pulses and its charge, which is NaN unless it is right for every bin.
/// `order` is null unless it is a reduction.
void write_divisor(const Node& data, const Instrument& instrument, const offline::Run& run,
                   const HistogramSpan& span, const ReductionOrder* order);
/// A row for each range: its first ID, and one past its last.
void write_pulses(const Node& group, const char* name, const PulseRanges& ranges);
void write_live(const Node& group, const Live& live);
void write_tallies(const Node& group, const Tallies& tallies);

/// In seconds from the run's start, because Mantid refuses logs in nanoseconds.
double log_time(const offline::Run& run, int64_t time_ns);
/// If the run does not declare the pulse, it is estimated from the pulse rate.
int64_t time_of_pulse(const Instrument& instrument, const offline::Run& run, Pulse pulse);

/// A value for each of the run's pulses, in order.
template <class T, class Get>
std::vector<T> for_pulses(const offline::Run& run, Get get) {
  std::vector<T> values;
  for (const Window& window : run.windows) {
    for (const PulseInfo& pulse : window.pulses)
      values.push_back(static_cast<T>(std::invoke(get, pulse)));
  }
  return values;
}

}  // namespace halvard::nexus
