#include "serve/api/view.hpp"

#include <cmath>

#include "formats/batch.hpp"
#include "model/instrument/spelling.hpp"
#include "serve/api/limits.hpp"

namespace halvard::gateway {
namespace {

/// The text before and after the first `mark`.
std::pair<std::string_view, std::string_view> split(std::string_view text, char mark) {
  const size_t at = text.find(mark);
  if (at == std::string_view::npos) return {text, {}};
  return {text.substr(0, at), text.substr(at + 1)};
}

Span parse_span(const Instrument& instrument, std::string_view text) {
  if (text == "window") return {};
  if (text == "run") return {.kind = Span::Kind::kRun, .number = kNoRun};
  const auto [word, rest] = split(text, ':');
  const std::optional<uint64_t> number = parse_number<uint64_t>(rest);
  if (word == "last" && number && *number >= 1 && *number <= kMaxSlidingSeconds) {
    const double pulses = std::round(static_cast<double>(*number) * instrument.pulse_hz);
    return {.number = std::max<uint64_t>(1, static_cast<uint64_t>(pulses))};
  }
  if (word == "run" && number && *number != kNoRun) {
    return {.kind = Span::Kind::kRun, .number = *number};
  }
  if (word == "scan" && !rest.empty())
    return {.kind = Span::Kind::kScan, .scan = std::string(rest)};
  if (word == "since" && number) return {.kind = Span::Kind::kRange, .from = Pulse{*number}};
  const auto first = parse_number<uint64_t>(split(rest, '-').first);
  const auto last = parse_number<uint64_t>(split(rest, '-').second);
  if (word == "pulses" && first && last && *first <= *last && Pulse{*last} < Pulse::max()) {
    return {.kind = Span::Kind::kRange, .from = Pulse{*first}, .to = Pulse{*last + 1}};
  }
  throw Refusal(Status::kBadRequest,
                "'sum' must be window, last:N (1 to {} seconds), run, run:ID, scan:NAME, "
                "since:PULSE or pulses:FIRST-LAST",
                kMaxSlidingSeconds);
}

RunPart parse_part(const std::string& text, const View& view) {
  for (const RunPart part : {RunPart::kOnTime, RunPart::kLate, RunPart::kAll}) {
    if (text != name_of(part)) continue;
    if (part == RunPart::kOnTime || (view.span.is_of_runs() && !view.region)) return part;
    throw Refusal(Status::kBadRequest,
                  "late events are in no window, so only a run's sum has the part '{}'", text);
  }
  throw Refusal(Status::kBadRequest, "'part' must be on_time, late or all");
}

uint32_t extent(const Fields& fields, const char* key) {
  const auto value = fields.get<uint32_t>(key, View::kAll);
  if (value == 0) throw Refusal(Status::kBadRequest, "'{}' must be at least 1", key);
  return value;
}

}  // namespace

const char* name_of(RunPart part) {
  return std::array{"on_time", "late", "all"}.at(static_cast<size_t>(part));
}

void View::place_in_era(Era present) {
  if (span.kind != Span::Kind::kRange) return;
  const auto place = [&](Pulse id) {
    return in_era(era.value_or(present), std::min(id, kPulseLimit));
  };
  span.from = place(span.from);
  if (span.bounded()) span.to = place(span.to);
}

std::string View::key() const {
  std::string text = fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", histogram,
                                 static_cast<int>(span.kind), span.number, span.from.value,
                                 span.to.value, binning.value_or(kAll), bank.value_or(kAll), x, y,
                                 width, height, columns, rows, coarse, mask);
  if (map) text += fmt::format(" map {} {}", layer, layers);
  if (span.part != RunPart::kOnTime) text += fmt::format(" {}", name_of(span.part));
  if (!span.scan.empty()) text += fmt::format(" scan {} {}", span.scan.size(), span.scan);
  if (era) text += fmt::format(" era {}", *era);
  if (places) text += " places";
  if (curve) text += " curve " + curve->text;
  if (!region) return text;
  text += fmt::format(" {} {}", windows, region->bank);
  for (const Shape::Corner& corner : region->corners) {
    text += fmt::format(" {},{}", corner.x, corner.y);
  }
  return text;
}

View parse_view(const Instrument& instrument, const Json& json) {
  const Fields fields(json, "a view",
                      {"histogram", "sum",     "part",   "era",     "binning", "bank",   "x",
                       "y",         "width",   "height", "columns", "rows",    "coarse", "region",
                       "mask",      "windows", "map",    "layer",   "layers",  "places", "curve"});
  View view{.histogram = fields.get<std::string>("histogram"),
            .span = parse_span(instrument, fields.get<std::string>("sum", "window")),
            .era = fields.maybe<Era>("era"),
            .binning = fields.maybe<HistogramId>("binning"),
            .x = fields.get<uint32_t>("x", 0),
            .y = fields.get<uint32_t>("y", 0),
            .width = extent(fields, "width"),
            .height = extent(fields, "height"),
            .columns = extent(fields, "columns"),
            .rows = extent(fields, "rows"),
            .coarse = fields.get("coarse", false),
            .map = fields.get("map", false),
            .layer = fields.get<uint32_t>("layer", 0),
            .layers = extent(fields, "layers"),
            .mask = fields.get("mask", false),
            .places = fields.get("places", false)};
  if (const Json* curve = fields.find("curve")) view.curve = parse_recipe(*curve);
  if (const auto cause = check_name(view.histogram)) {
    throw Refusal(Status::kBadRequest, "'histogram' is no name: {:.200}", *cause);
  }
  if (!view.map && !view.curve && (view.layer != 0 || view.layers != View::kAll))
    throw Refusal(Status::kBadRequest, "only a 'map' has layers");
  if (view.era > kLastEra) throw Refusal(Status::kBadRequest, "'era' is at most {}", kLastEra);
  if (const auto bank = fields.maybe<std::string>("bank")) {
    view.bank = bank_named(instrument, *bank);
  }
  view.windows = fields.get("windows", view.windows);
  if (const Json* region = fields.find("region")) view.region = parse_shape(instrument, *region);
  view.span.part = parse_part(fields.get<std::string>("part", "on_time"), view);
  if (std::ranges::count(
          std::array{view.mask, view.places, view.curve.has_value(), view.region.has_value()},
          true) > 1 &&
      (view.places || view.curve))
    throw Refusal(Status::kBadRequest, "give only one of 'mask', 'places', 'curve' and 'region'");
  if (view.curve && view.span.part == RunPart::kLate)
    throw Refusal(Status::kBadRequest, "late events alone have no exposure, and so no curve");
  if (view.span.kind != Span::Kind::kScan) return view;
  if (view.places || view.region)
    throw Refusal(Status::kBadRequest, "a scan has no 'places' and no 'region'; ask for one run");
  if (view.curve && !view.curve->transmitted.empty())
    throw Refusal(Status::kBadRequest, "a scan has no 'transmitted'; add its runs with 'also'");
  return view;
}

Normalisation parse_normalisation(const Instrument& instrument, std::string_view text) {
  if (text.empty()) return {};
  if (text == "charge") return {.by_charge = true};
  const auto [word, name] = split(text, ':');
  for (SourceIndex source = 0; word == "monitor" && source < instrument.sources.size(); ++source) {
    const SourceSpec& spec = instrument.sources[source];
    if (spec.kind == SourceKind::kMonitor && spec.name == name) return {.by_monitor = source};
  }
  throw Refusal(Status::kBadRequest,
                "'normalise' must be charge, or monitor:NAME with one of the monitors of {}",
                instrument.name);
}

}  // namespace halvard::gateway
