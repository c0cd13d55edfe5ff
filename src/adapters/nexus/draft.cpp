#include "adapters/nexus/draft.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <set>
#include <sstream>

#include "adapters/nexus/beam.hpp"
#include "adapters/nexus/id_ranges.hpp"
#include "adapters/nexus/layout.hpp"
#include "adapters/nexus/movement.hpp"
#include "base/error.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/geometry.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/load.hpp"
#include "model/instrument/reach.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::nexus {
namespace {

namespace fs = std::filesystem;

/// A bank is written as a flat panel if no pixel is further than this from its place on one.
constexpr double kPanelToleranceM = 1e-6;
/// In angstrom. Pixels near the beam reach much further, where there is little to see.
constexpr double kLongestDSpacing = 10;
constexpr size_t kRangesPerLine = 4;
constexpr size_t kMaxDraftSensors = 1024;
/// Each source costs the cluster some work in every pulse, however few its events.
constexpr size_t kMaxDraftDetectors = 8;

std::optional<Panel> panel_of(const DraftBank& bank) {
  const size_t height = bank.ids.size() / bank.width;
  Panel panel{bank.places[0]};
  for (size_t axis = 0; axis < 3; ++axis) {
    const auto step = [&](size_t last, size_t count) {
      return (bank.places[last][axis] - panel.first_pixel[axis]) /
             static_cast<double>(std::max<size_t>(count - 1, 1));
    };
    panel.column_step[axis] = step(bank.width - 1, bank.width);
    panel.row_step[axis] = step((height - 1) * bank.width, height);
  }
  for (size_t position = 0; position < bank.places.size(); ++position) {
    const Position place = panel.at(position % bank.width, position / bank.width);
    if (distance_between(place, bank.places[position]) > kPanelToleranceM) return std::nullopt;
  }
  return panel;
}

std::string ranges_text(std::string_view key, const std::vector<PixelRange>& ranges) {
  std::string text = fmt::format("{} = [", key);
  for (size_t at = 0; at < ranges.size(); ++at) {
    const auto [first, last] = ranges[at];
    text += at % kRangesPerLine == 0 ? "\n  " : " ";
    text += first == last ? fmt::format("{},", first) : fmt::format("[{}, {}],", first, last);
  }
  return text + "\n]\n";
}

/// `first_id`, and `row_stride` if it is needed. Nothing if they cannot give these ids.
std::optional<std::string> even_ids_text(const std::vector<PixelRange>& ranges, uint32_t length) {
  const uint32_t first = ranges[0].first;
  if (ranges.size() == 1) return fmt::format("first_id = {}\n", first);
  const uint64_t stride = ranges[1].first - first;
  for (size_t line = 0; line < ranges.size(); ++line) {
    const PixelRange range = ranges[line];
    if (range.first != first + line * stride || range.last - range.first + 1 != length)
      return std::nullopt;
  }
  return fmt::format("first_id = {}\nrow_stride = {}\n", first, stride);
}

/// In the order that has the fewest ranges, which is also the quickest to count by.
std::string ids_text(const DraftBank& bank) {
  PixelGrid best;
  std::vector<PixelRange> fewest;
  for (const IdOrder order : kIdOrders) {
    const PixelGrid grid{bank.width, static_cast<uint32_t>(bank.ids.size() / bank.width), order};
    std::vector<PixelRange> ranges = ranges_of(grid.by_position(bank.ids));
    // Ranges that rise may be stated by a stride.
    const auto cost = [](const std::vector<PixelRange>& list) {
      return std::pair(list.size(), !std::ranges::is_sorted(list, {}, &PixelRange::first));
    };
    if (!fewest.empty() && cost(ranges) >= cost(fewest)) continue;
    best = grid;
    fewest = std::move(ranges);
    if (fewest.size() == 1) break;
  }
  std::string text = even_ids_text(fewest, best.line_length()).value_or(ranges_text("ids", fewest));
  if (const auto words = best.order.words(); words != IdOrder().words())
    text += fmt::format("id_order = [\"{}\", \"{}\"]\n", words[0], words[1]);
  if (best.order.alternating) text += "alternating = true\n";
  return text;
}

/// To three digits if only jitter lies between, so that a round rate stays round.
double round_rate(double hz) {
  const double rounded = std::stod(fmt::format("{:.3g}", hz));
  return std::abs(rounded - hz) < 5e-4 * hz ? rounded : std::stod(fmt::format("{:.5g}", hz));
}

/// Up to two digits.
double round_up(double value) {
  const double step = std::pow(10.0, std::floor(std::log10(value)) - 1);
  return std::stod(fmt::format("{:.2g}", std::ceil(value / step) * step));
}

/// As a TOML string.
std::string toml_text(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

class Drafter {
 public:
  Drafter(const Recording& recording, const fs::path& output, const Note& note)
      : recording_(recording), output_(output), note_(note), frame_(recording, note) {}

  std::map<fs::path, std::string> write(const ReadOptions& options, const std::string& name) {
    const std::vector<DraftBank> banks = draft_banks(recording_, frame_, note_);
    find_monitors();
    find_longest_path(banks);
    add_head(name.empty() ? file_name(options) : name);
    add_masks();
    add_banks(banks);
    add_monitors();
    add_sensors();
    add("\n[[instrument.histogram]]\nname = \"image\"\n");
    add_histogram("tof", "tof", std::ceil(longest_ns_ / 1e3));
    add_converted_histograms(banks);
    for (const EventStream* monitor : monitors_) {
      add_histogram(plain_name("tof_" + monitor->name), "tof", std::ceil(longest_ns_ / 1e3));
      add("monitor = \"{}\"\n", monitor->name);
    }
    return std::move(files_);
  }

 private:
  template <class... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    files_[output_] += fmt::format(format, std::forward<Args>(args)...);
  }

  std::string file_name(const ReadOptions& options) const {
    const Contents& contents = recording_.contents;
    std::optional<Node> name =
        contents.instrument ? contents.instrument->find("name") : std::nullopt;
    if (!name) name = contents.entry.find("name");
    std::string text = plain_name(name ? name->text() : options.file.stem().string());
    for (char& letter : text) letter = static_cast<char>(std::tolower(letter));
    return text;
  }

  double moderator_distance() const { return frame_.moderator_distance(); }

  void find_longest_path(const std::vector<DraftBank>& banks) {
    longest_path_m_ = moderator_distance();
    for (const DraftBank& bank : banks) {
      for (const Position& place : bank.places)
        longest_path_m_ =
            std::max(longest_path_m_, moderator_distance() + distance_between(place, {}));
      for (const double difc : bank.difc)
        longest_path_m_ = std::max(longest_path_m_, difc / kDifcFactor);
    }
  }

  void add_head(const std::string& name) {
    if (const auto cause = check_name(name)) throw Error("{}", *cause);
    if (recording_.period_ns == 0 || !recording_.keeps_beat)
      note_("the pulse times give no steady rate; set pulse_hz in the draft");
    const double pulse_hz = recording_.period_ns > 0 ? round_rate(1e9 / recording_.period_ns) : 10;
    add("[[instrument]]\nname = \"{}\"\npulse_hz = {}\n", name, std::clamp(pulse_hz, 0.1, 1000.0));
    longest_ns_ = 1e9 / pulse_hz;
    const double period_ns = longest_ns_;
    const uint64_t sample = 1 + EventStream::kMaxRead / recording_.streams.size();
    for (const EventStream& stream : recording_.streams) {
      const EventList events = stream.read(0, std::min(stream.size, sample));
      for (const int32_t tof_ns : events.tofs_ns) {
        if (tof_ns < 2'147'000'000) longest_ns_ = std::max(longest_ns_, tof_ns + 1.0);
      }
    }
    const std::string beam_keys = beam_keys_of(recording_, note_);
    add("{}", beam_keys);
    states_origin_ = beam_keys.starts_with("times_from");
    // A readout that counts from the latest pulse may overshoot by its jitter.
    if (longest_ns_ > 1.02 * period_ns && !band_) {
      if (!std::exchange(states_origin_, true)) add("times_from = \"own_pulse\"\n");
      add("longest_flight_time_ms = {}\n", std::ceil(longest_ns_ / 1e6));
    }
    if (band_)
      longest_ns_ = slowness_of(band_->start) * longest_path_m_ + band_->stride * period_ns;
    span_ = value_of(Quantity::kWavelength, period_ns, longest_path_m_, NAN);
    if (moderator_distance() > 0) add("moderator_distance = {}\n", moderator_distance());
    add("processes = {{ workers = 4, nodes = 2 }}\n");
  }

  void add_masks() {
    if (!recording_.mask.empty()) add("{}", ranges_text("mask", recording_.mask));
    uint32_t harmless = 0;
    for (const PulseInfo& pulse : recording_.pulses) harmless |= pulse.vetoed ? 0 : pulse.veto_bits;
    // Only an export says which of its bits vetoed.
    if (harmless != 0 && is_export(recording_.contents.entry))
      add("veto_mask = {:#x}\n", ~harmless);
  }

  /// Sources share one set of names.
  std::string free_name(std::string name) {
    while (!sources_.insert(name).second) name += '_';
    return name;
  }

  void add_table(const DraftBank& bank, const std::string& name, bool with_places) {
    const fs::path file =
        output_.parent_path() / fmt::format("{}-{}.csv", output_.stem().string(), name);
    std::string& text = files_[file];
    text = fmt::format("id{}{}", with_places ? ",x (m),y (m),z (m)" : "",
                       bank.difc.empty() ? "" : ",difc");
    for (const auto& [heading, values] : bank.columns) text += "," + heading;
    text += '\n';
    for (size_t at = 0; at < bank.ids.size(); ++at) {
      text += std::to_string(bank.ids[at]);
      if (with_places) text += fmt::format(",{}", fmt::join(bank.places[at], ","));
      if (!bank.difc.empty()) text += fmt::format(",{}", bank.difc[at]);
      for (const auto& [heading, values] : bank.columns) text += fmt::format(",{}", values[at]);
      text += '\n';
    }
    if (bank.columns.contains("group")) add("group_file = {}\n", toml_text(file.filename()));
    if (with_places) add("position_file = {}\n", toml_text(file.filename()));
    if (!bank.difc.empty()) add("difc_file = {}\n", toml_text(file.filename()));
  }

  void add_bank(const DraftBank& bank, const std::string& name) {
    add("\n[[instrument.bank]]\nname = \"{}\"\nwidth = {}\nheight = {}\n{}", name, bank.width,
        bank.ids.size() / bank.width, ids_text(bank));
    const std::optional<Panel> panel = bank.places.empty() ? std::nullopt : panel_of(bank);
    if (panel) {
      add("first_pixel = [{}]\ncolumn_step = [{}]\nrow_step = [{}]\n",
          fmt::join(panel->first_pixel, ", "), fmt::join(panel->column_step, ", "),
          fmt::join(panel->row_step, ", "));
    }
    const bool with_places = !panel && !bank.places.empty();
    if (with_places || !bank.difc.empty()) add_table(bank, name, with_places);
  }

  /// An export's banks keep their sources, since each source has gaps of its own.
  void add_exported_banks(const std::vector<DraftBank>& banks) {
    std::map<std::string, std::string> names;
    for (const DraftBank& bank : banks) {
      const auto loss = std::ranges::find_if(recording_.losses, [&](const Loss& one) {
        return std::ranges::find_first_of(bank.ids, one.pixels) != bank.ids.end();
      });
      const std::string& source = loss == recording_.losses.end() ? bank.name : loss->source;
      if (!names.contains(source)) names[source] = free_name(source);
      add_bank(bank, bank.name);
      if (names[source] != bank.name) add("source = \"{}\"\n", names[source]);
    }
  }

  /// Many banks are sent in groups, in the order of their ids.
  void add_banks(const std::vector<DraftBank>& banks) {
    if (!recording_.losses.empty()) return add_exported_banks(banks);
    std::vector<uint32_t> first_ids;
    first_ids.reserve(banks.size());
    for (const DraftBank& bank : banks) first_ids.push_back(bank.ids.front());
    std::ranges::sort(first_ids);
    std::vector<std::string> groups;
    while (banks.size() > kMaxDraftDetectors && groups.size() < kMaxDraftDetectors) {
      groups.push_back(free_name(fmt::format("detectors{}", groups.size() + 1)));
    }
    for (const DraftBank& bank : banks) {
      add_bank(bank, free_name(bank.name));
      if (groups.empty()) continue;
      const size_t rank = std::ranges::lower_bound(first_ids, bank.ids.front()) - first_ids.begin();
      add("source = \"{}\"\n", groups[rank * groups.size() / banks.size()]);
    }
  }

  /// A replay finds monitors by name and banks by id, so monitors get their names first.
  void find_monitors() {
    for (const EventStream& stream : recording_.streams) {
      if (stream.kind == EventStream::Kind::kMonitor && sources_.insert(stream.name).second)
        monitors_.push_back(&stream);
    }
  }

  void add_monitors() {
    for (const EventStream* monitor : monitors_) {
      add("\n[[instrument.monitor]]\nname = \"{}\"\n", monitor->name);
      if (has_whole_times(recording_, monitor->name)) add("times_from = \"own_pulse\"\n");
      if (const auto movement = find_monitor_movement(recording_, monitor->name)) {
        note_(fmt::format("a position is left out: {}", *movement));
        continue;
      }
      const std::optional<Position> place = frame_.place_of(monitor_of(monitor->group), note_);
      if (place && moderator_distance() > 0 && moderator_distance() + (*place)[2] > 0)
        add("flight_path = {}\n", moderator_distance() + (*place)[2]);
    }
  }

  void add_sensors() {
    const std::vector<SensorLog>& sensors = recording_.sensors;
    if (sensors.size() > kMaxDraftSensors)
      note_(fmt::format("only the first {} logs become sensors", kMaxDraftSensors));
    const std::string source = free_name("sample");
    for (const SensorLog& sensor :
         std::span(sensors).first(std::min(sensors.size(), kMaxDraftSensors))) {
      add("\n[[instrument.sensor]]\nname = \"{}\"\nunit = {}\n", sensor.name,
          toml_text(sensor.unit));
      if (source != "sample") add("source = \"{}\"\n", source);
    }
  }

  void add_histogram(const std::string& name, std::string_view axis, double high) {
    add("\n[[instrument.histogram]]\nname = \"{}\"\naxis = \"{}\"\nrange = [0, {}]\nbins = 1000\n",
        name, axis, high);
  }

  /// Each axis ends where the longest flight does, in the pixel that reaches furthest.
  void add_converted_histograms(const std::vector<DraftBank>& banks) {
    if (!states_origin_ && span_ < kLeastPlainBand) {
      return note_(
          fmt::format("one period spans only {:.3g} angstrom, so the draft has no wavelength or "
                      "d-spacing; state the choppers' wavelength_start, and add them",
                      span_));
    }
    double least_path_m = INFINITY;
    double least_difc = INFINITY;
    bool placed = true;
    bool calibrated = true;
    for (const DraftBank& bank : banks) {
      const bool has_paths = moderator_distance() > 0 && !bank.places.empty();
      placed = placed && has_paths;
      calibrated = calibrated && (has_paths || !bank.difc.empty());
      if (!bank.difc.empty()) least_difc = std::min(least_difc, std::ranges::min(bank.difc));
      for (const Position& place : bank.places) {
        const double from_sample_m = distance_between(place, {});
        const double path_m = moderator_distance() + from_sample_m;
        least_path_m = std::min(least_path_m, path_m);
        const double sine = std::sqrt((1 - place[2] / from_sample_m) / 2);
        if (bank.difc.empty()) least_difc = std::min(least_difc, kDifcFactor * path_m * sine);
      }
    }
    const double longest_us = longest_ns_ / 1e3;
    if (placed)
      add_histogram("wavelength", "wavelength",
                    round_up(kWavelengthFactor * longest_us / least_path_m));
    if (calibrated && std::isfinite(least_difc)) {
      add_histogram("d_spacing", "d_spacing",
                    std::min(round_up(longest_us / std::max(least_difc, 1.0)), kLongestDSpacing));
    }
  }

  const Recording& recording_;
  const fs::path& output_;
  const Note& note_;
  BeamFrame frame_;
  const std::optional<Band> band_ = exported_band(recording_);
  bool states_origin_ = false;
  double longest_ns_ = 0;
  double longest_path_m_ = 0;
  /// The wavelengths in one period there.
  double span_ = 0;
  std::set<std::string> sources_{"timing", "frames"};
  std::vector<const EventStream*> monitors_;
  std::map<fs::path, std::string> files_;
};

}  // namespace

void draft(const ReadOptions& options, const std::string& name, const fs::path& output,
           const Note& note) {
  const Recording recording = open_recording(options, nullptr, note);
  for (const std::string& doubt : {recording.charge_doubt, recording.veto_doubt}) {
    if (!doubt.empty()) note(fmt::format("a replay will stop at this: {}", doubt));
  }
  note_corrections(recording, note);
  if (recording.periods.size() > 1)
    note(fmt::format("the file has the periods {}; replay one at a time with --period",
                     fmt::join(recording.periods, ", ")));
  const std::map<fs::path, std::string> files =
      Drafter(recording, output, note).write(options, name);
  for (const auto& [path, text] : files) {
    if (fs::exists(path)) throw Error("{} exists already; choose another --output", path.string());
  }
  for (const auto& [path, text] : files) {
    if (!(std::ofstream(path) << text << std::flush)) throw Error("cannot write {}", path.string());
  }
  Instrument drafted;
  try {
    drafted = load_instruments(output).front();
    check_pixel_files(drafted);
  } catch (const Error& error) {
    throw Error("the draft is written, but needs editing: {}", error.what());
  }
  try {
    check_beam(drafted, recording, {.read = options}, note);
  } catch (const Error& error) {
    note(fmt::format("a replay will stop at this: {}", error.what()));
  }
}

}  // namespace halvard::nexus
