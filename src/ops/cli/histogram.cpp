#include <cmath>
#include <cstdio>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "model/instrument/spelling.hpp"
#include "ops/cli/file_notes.hpp"
#include "ops/cli/pending_changes.hpp"
#include "ops/cli/shared_options.hpp"
#include "ops/cli/sum_query.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;

struct HistogramOptions {
  std::string name;
  std::optional<std::string> quantity;
  std::optional<double> low;
  std::optional<double> high;
  std::optional<uint32_t> bins;
  std::optional<bool> logarithmic;
  std::optional<bool> gravity;
  std::vector<std::string> axes;
  std::vector<std::string> cuts;
  std::vector<std::string> banks;
  std::optional<uint32_t> groups_per_bank;
  std::optional<std::string> monitor;
  std::string bank;
  std::vector<double> rectangle;
  bool backfill = false;
  std::optional<uint64_t> run;
  std::optional<std::string> scan;
  std::optional<uint32_t> binning;
  std::optional<uint32_t> rows;
  bool map = false;
  std::optional<uint32_t> layer;
  std::string normalise;
  std::string part = "on_time";
  bool stale = false;
};

/// The histogram that is in force under this name, or null.
json find(Call& call, const std::string& name) {
  const json histograms = call.api->state()["histograms"];
  for (const json& histogram : histograms) {
    if (histogram["name"] == name) return histogram;
  }
  return nullptr;
}

/// Returns whether it is one of the words that both an axis and a cut may have.
bool take_axis_word(const std::string& word, json& keys) {
  if (word == "gravity" || word == "no-gravity") {
    keys["gravity"] = word == "gravity";
  } else if (constexpr std::string_view kVector = "vector="; word.starts_with(kVector)) {
    keys["vector"] = json::parse("[" + word.substr(kVector.size()) + "]", nullptr, false);
    if (!keys["vector"].is_array()) throw Error("'{}' is not such as vector=1,1,0", word);
  } else {
    return false;
  }
  return true;
}

json axis_from(const std::string& text) {
  const std::vector<std::string> words = CLI::detail::split(text, ':');
  json axis{{"quantity", words.front()}};
  if (constexpr std::string_view kSensor = "sensor="; words.front().starts_with(kSensor))
    axis = {{"sensor", words.front().substr(kSensor.size())}};
  std::vector<json> numbers;
  for (const std::string& word : std::span(words).subspan(1)) {
    if (take_axis_word(word, axis)) continue;
    if (word == "log") {
      axis["logarithmic"] = true;
    } else if (const auto whole = parse_number<uint64_t>(word)) {
      numbers.emplace_back(*whole);
    } else if (const auto number = parse_number<double>(word); number && std::isfinite(*number)) {
      numbers.emplace_back(*number);
    } else {
      throw Error("in the axis '{}', '{}' is not a number, log, gravity or no-gravity, or a vector",
                  text, word);
    }
  }
  if (numbers.size() != 1 && numbers.size() != 3)
    throw Error("the axis '{}' is not QUANTITY:LOW:HIGH:BINS, period:BINS or group:BINS", text);
  if (numbers.size() == 3) axis.update({{"low", numbers[0]}, {"high", numbers[1]}});
  axis["bins"] = numbers.back();
  return axis;
}

/// Periods and groups are whole numbers, so their range and bins follow each other.
void change_axis(json& axis, const json& given) {
  const json old_quantity = axis.is_object() ? axis.value("quantity", json()) : json();
  axis.update(given);
  if (given.contains("quantity")) axis.erase("vector");
  if (axis["quantity"] != "period" && axis["quantity"] != "group") return;
  for (const char* key : {"low", "high", "logarithmic"}) {
    if (axis["quantity"] != old_quantity && !given.contains(key)) axis.erase(key);
  }
  if (!axis.contains("high") || (given.contains("high") && given.contains("bins"))) return;
  const double low = axis.value("low", 0.0);
  const double bins = axis.value("bins", 0.0);
  const double range = axis.value("high", 0.0) - low;
  if (range >= bins && (axis["quantity"] != "period" || std::fmod(range, bins) == 0)) return;
  if (given.contains("bins")) {
    axis["high"] = low + bins;
  } else if (axis.contains("bins") && range >= 1 && range <= UINT32_MAX) {
    axis["bins"] = static_cast<uint32_t>(range);
  }
}

/// `body`, with the options that were given on top.
json with_binning(const HistogramOptions& options, json body) {
  json given = json::object();
  if (options.quantity) given = {{"quantity", *options.quantity}, {"gravity", nullptr}};
  if (options.low) given["low"] = *options.low;
  if (options.high) given["high"] = *options.high;
  if (options.bins) given["bins"] = *options.bins;
  if (options.logarithmic) given["logarithmic"] = *options.logarithmic;
  if (options.gravity) given["gravity"] = *options.gravity;
  json& axes = body["axes"];
  if (!given.empty()) {
    if (!options.axes.empty() || axes.size() > 1)
      throw Error("give each of the axes of '{}' whole, with --axis", options.name);
    change_axis(axes.empty() ? body["axis"] : axes[0], given);
  } else if (!options.axes.empty()) {
    axes = json::array();
    for (const std::string& text : options.axes) axes.push_back(axis_from(text));
    body.erase("axis");
  }
  if (!options.cuts.empty()) body["where"] = json::object();
  for (const std::string& text : options.cuts) {
    if (text != "none") body["where"].update(json::object_t{cut_from(text)});
  }
  if (!options.banks.empty()) body["banks"] = options.banks;
  if (options.groups_per_bank) body["groups_per_bank"] = *options.groups_per_bank;
  if (options.monitor) body["monitor"] = *options.monitor;
  if (!options.bank.empty()) {
    body["region"] = {{"bank", options.bank}, {"rectangle", options.rectangle}};
  }
  return body;
}

void set(Call& call, const HistogramOptions& options, const json& old) {
  json body = with_binning(options, old);
  body.update(
      {{"command", "set_histogram"}, {"name", options.name}, {"backfill", options.backfill}});
  const json reply = call.order(body);
  call.print(reply, fmt::format("{} has binning {} from {}", options.name,
                                reply["histogram"].dump(), pulse_of(reply)));
}

void add(Call& call, const HistogramOptions& options) {
  if (!find(call, options.name).is_null()) {
    throw Error("there is a histogram '{}' already; `halvard histogram rebin` changes it",
                options.name);
  }
  set(call, options, {{"if_version", 0}});
}

void rebin(Call& call, const HistogramOptions& options) {
  json old = find(call, options.name);
  if (old.is_null()) throw Error("{} has no histogram '{}'", call.instrument, options.name);
  if (old["region_pixels"] != 0 && options.bank.empty()) {
    throw Error("'{}' is of a region: give its --bank and --rectangle again", options.name);
  }
  if (old["axis"].is_object()) old["axis"].erase("unit");
  for (json& axis : old["axes"]) axis.erase("unit");
  if (old["axes"].is_array()) old.erase("axis");
  old["if_version"] = old["id"];
  for (const char* key : {"id", "groups", "region_pixels", "makeup"}) old.erase(key);
  set(call, options, old);
}

void remove(Call& call, const HistogramOptions& options) {
  const json reply = call.order({{"command", "remove_histogram"}, {"name", options.name}});
  call.print(reply, fmt::format("{} ends before {}", options.name, pulse_of(reply)));
}

std::string along_text(const json& axis) {
  return axis.contains("vector") ? " along " + axis["vector"].dump() : "";
}

std::string axis_text(const json& axis) {
  const std::string unit = axis["unit"];
  return fmt::format(" x {} {} bins of {}{} from {} to {}{}{}", axis["bins"].dump(),
                     axis["logarithmic"] == true ? "log" : "linear",
                     axis.value("sensor", axis["quantity"].get<std::string>()), along_text(axis),
                     axis["low"].get<double>(), axis["high"].get<double>(),
                     unit.empty() ? "" : " " + unit,
                     axis.value("gravity", false) ? " with gravity" : "");
}

void list(Call& call) {
  const json state = call.api->state(call.stale);
  const json& histograms = state["histograms"];
  std::vector<std::string> lines;
  for (const json& histogram : histograms) {
    const json& last = histogram["axis"];
    std::string shape = last.is_null() ? "detector image" : histogram["groups"].dump();
    for (const json& axis : histogram["axes"]) shape += axis_text(axis);
    if (!last.is_null() && histogram["axes"].is_null()) shape += axis_text(last);
    const json where = histogram.value("where", json::object());
    for (const auto& [name, cut] : where.items())
      shape += fmt::format(", where {}{} is in {}", name, along_text(cut), cut["range"].dump());
    lines.push_back(fmt::format("{:<20} {}", histogram["name"].get<std::string>(), shape));
  }
  const PendingChanges pending = pending_changes(state, "histogram");
  call.print({{"histograms", histograms}, {"pending", pending.list}},
             fmt::format("{}{}", fmt::join(lines, "\n"), pending.lines));
}

/// The largest file takes a gateway several seconds to make.
constexpr Duration kCsvPatience = 60s;

void csv(Call& call, const HistogramOptions& options) {
  const bool by_monitor = !options.normalise.empty() && options.normalise != "charge";
  for (const std::string& name : {options.name, by_monitor ? options.normalise : options.name}) {
    if (const auto cause = check_name(name)) throw Error("{}", *cause);
  }
  call.api->set_patience(kCsvPatience);
  const client::Api::File file = call.api->download(fmt::format(
      "/histograms/{}?format=csv&sum={}{}{}&normalise={}{}&stale={}&part={}&map={}{}", options.name,
      sum_of(options.run, options.scan),
      options.binning ? fmt::format("&binning={}", *options.binning) : "",
      options.rows ? fmt::format("&rows={}", *options.rows) : "", by_monitor ? "monitor:" : "",
      options.normalise, options.stale, options.part, options.map,
      options.layer ? fmt::format("&layer={}&layers=1", *options.layer) : ""));
  print_notes(file);
  if (file.disposition.ends_with(R"(-partial.csv")")) {
    fmt::print(stderr,
               "halvard: these counts are partial: some events of their pulses are still to come, "
               "or lost\n");
  }
  if (file.disposition.find("-without-late") != std::string::npos) {
    fmt::print(stderr, "halvard: the run also has late events, which `--part all` includes\n");
  }
  fmt::print("{}", file.body);
  if (std::fflush(stdout) != 0) throw Error("cannot write the CSV to the standard output");
}

void add_binning_options(CLI::App& verb, HistogramOptions& options) {
  verb.add_option("--quantity", options.quantity,
                  "Such as tof, wavelength, d_spacing, q or energy_transfer");
  verb.add_option("--low", options.low, "The first edge, in the quantity's unit");
  verb.add_option("--high", options.high, "The last edge");
  verb.add_option("--bins", options.bins, "How many bins");
  // Bound to the variable itself, CLI11 would set it to false when neither is given.
  verb.add_flag_function(
      "--log,!--linear", [&spacing = options.logarithmic](int64_t count) { spacing = count > 0; },
      "Logarithmic or linear bins");
  verb.add_flag_function(
      "--gravity,!--no-gravity",
      [&gravity = options.gravity](int64_t count) { gravity = count > 0; },
      "Allow for the neutron's fall (default: only for qx, qy and qz)");
  verb.add_option("--axis", options.axes,
                  "Instead of those, for each of up to three axes. QUANTITY may be sensor=NAME")
      ->type_name("QUANTITY:LOW:HIGH:BINS[:log][:gravity][:vector=X,Y,Z]")
      ->allow_extra_args(false);
  verb.add_option("--banks", options.banks, "Count only these, such as left,right")
      ->delimiter(',')
      ->allow_extra_args(false);
  verb.add_option("--groups-per-bank", options.groups_per_bank, "0 makes one group of all banks");
  verb.add_option("--monitor", options.monitor, "Count this monitor instead of the banks");
  CLI::Option* bank = verb.add_option("--bank", options.bank, "The bank of a region");
  CLI::Option* rectangle =
      verb.add_option("--rectangle", options.rectangle, "The region: X Y WIDTH HEIGHT, in pixels");
  bank->needs(rectangle->expected(4)->needs(bank));
}

Action define_histogram(CLI::App& command) {
  const auto options = std::make_shared<HistogramOptions>();
  const auto with_options = [options](void (*body)(Call&, const HistogramOptions&)) {
    return [options, body](Call& call) { body(call, *options); };
  };
  Verbs verbs(command);
  verbs.add_confirmed_query("list", "List the histograms in force", list);
  CLI::App& adding = verbs.add_order("add", "Add a histogram", with_options(add));
  CLI::App& rebinning = verbs.add_order("rebin", "Change a histogram", with_options(rebin));
  CLI::App& removing = verbs.add_order("remove", "Remove a histogram", with_options(remove));
  CLI::App& saving = verbs.add_query("csv", "Print a run's totals as CSV", with_options(csv));
  for (CLI::App* verb : {&adding, &rebinning, &removing, &saving}) {
    verb->add_option("HISTOGRAM", options->name, "The histogram's name")->required();
  }
  for (CLI::App* verb : {&adding, &rebinning}) {
    add_binning_options(*verb, *options);
    verb->add_option("--where", options->cuts, "Count only the events in this range, or `none`")
        ->type_name("QUANTITY=LOW:HIGH[:vector=X,Y,Z]")
        ->allow_extra_args(false);
    verb->add_flag("--backfill", options->backfill, "Also fill it from the start of the run");
  }
  saving.add_option("--run", options->run, "The run (default: the newest)");
  saving.add_option("--scan", options->scan, "Or all finished runs of this scan")
      ->excludes("--run");
  saving
      .add_option("--part", options->part, "The events that came on time (default), late, or both")
      ->check(CLI::IsMember({"on_time", "late", "all"}));
  saving.add_option("--binning", options->binning, "The id of one from before a rebin");
  saving.add_option("--rows", options->rows, "Sum the groups into this many");
  CLI::Option* map =
      saving.add_flag("--map", options->map, "Keep only the last two axes, and sum over the rest");
  saving.add_option("--layer", options->layer, "Only this bin of the first of three axes")
      ->needs(map);
  saving.add_option("--normalise", options->normalise, "`charge`, or a monitor's name");
  saving.add_flag("--stale", options->stale, "Accept old totals, as while the log is down");
  return verbs.action();
}

const Subcommand kHistogram("histogram", "Add, rebin, remove and save histograms",
                            define_histogram);

}  // namespace

json range_from(const std::string& text) {
  const size_t colon = text.find(':');
  json range = json::array();
  for (const std::string& word : {text.substr(0, colon), text.substr(colon + 1)}) {
    const std::optional<double> number = parse_number<double>(word);
    if (colon == std::string::npos || !(word.empty() || (number && std::isfinite(*number))))
      throw Error("'{}' is not a range such as 10:20, 10: or :20", text);
    range.push_back(number ? json(*number) : json());
  }
  return range;
}

std::pair<std::string, json> cut_from(const std::string& text) {
  const size_t sign = text.find('=');
  const std::vector<std::string> words = CLI::detail::split(text.substr(sign + 1) + ":", ':');
  if (sign == std::string::npos || words.size() < 2) throw Error("'{}' is not NAME=LOW:HIGH", text);
  json cut{{"range", range_from(words[0] + ":" + words[1])}};
  for (const std::string& word : std::span(words).subspan(2)) {
    if (!take_axis_word(word, cut))
      throw Error("in '{}', '{}' is not gravity, no-gravity or a vector", text, word);
  }
  return {text.substr(0, sign), cut};
}

std::function<json()> binning_options(CLI::App& command) {
  const auto options = std::make_shared<HistogramOptions>();
  add_binning_options(command, *options);
  return [options] { return with_binning(*options, json::object()); };
}

}  // namespace halvard::cli
