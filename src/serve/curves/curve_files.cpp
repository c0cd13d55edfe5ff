#include "serve/curves/curve_files.hpp"

#include <fmt/ranges.h>

#include <cmath>

#include "model/instrument/histogram.hpp"
#include "serve/pictures/csv.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {
namespace {

template <class Number>
Bytes numbers_as(const std::vector<double>& values) {
  const std::vector<Number> numbers(values.begin(), values.end());
  return Bytes::copy_of(
      std::span(reinterpret_cast<const uint8_t*>(numbers.data()), numbers.size() * sizeof(Number)));
}

std::string in_unit(const std::string& name, const std::string& unit) {
  return unit.empty() ? name : fmt::format("{} ({})", name, unit);
}

/// Three columns and any of `widths`, without the cells that have no value.
void append_points(const Curve& curve, size_t row, std::span<const double> widths,
                   std::string& text) {
  const CurveAxis& axis = curve.axes.back();
  for (size_t cell = 0, at = row * axis.cells(); cell < axis.cells(); ++cell, ++at) {
    if (std::isnan(curve.values[at])) continue;
    fmt::format_to(std::back_inserter(text), "{:.10e} {:.10e} {:.10e}", axis.centre(cell),
                   curve.values[at], curve.errors[at]);
    text += widths.empty() ? "\n" : fmt::format(" {:.10e}\n", widths[at]);
  }
}

/// An ORSO data set's: the range of the other axis that the row has.
std::string name_of_row(const Curve& curve, size_t row) {
  if (curve.axes.size() == 1) return "0";
  const CurveAxis& axis = curve.axes.front();
  if (axis.is_numbered() && axis.width(row) == 1)
    return to_text(fmt::format("{} {}", axis.name, axis.edges[row]));
  const double last = axis.edges[row + 1] - (axis.is_numbered() ? 1 : 0);
  return to_text(
      in_unit(fmt::format("{} {:.9g} to {:.9g}", axis.name, axis.edges[row], last), axis.unit));
}

/// ORSO names the second column R whatever it holds.
std::string quantity_of(const Curve& curve) {
  if (curve.kind == Curve::Kind::kAsymmetry) return "spin asymmetry";
  return curve.kind == Curve::Kind::kRatio ? "reflectivity" : in_unit("intensity", curve.unit);
}

}  // namespace

Bytes encode_curve(const Curve& curve, bool coarse, uint64_t seq) {
  Json header = curve.origin;
  header.update({{"seq", seq},
                 {"unit", curve.unit},
                 {"is_sum", curve.is_sum},
                 {"dtype", coarse ? "f32" : "f64"}});
  const auto pack = coarse ? numbers_as<float> : numbers_as<double>;
  std::vector<Bytes> parts{{}, pack(curve.values), pack(curve.errors)};
  for (const CurveAxis& axis : curve.axes) {
    header["axes"].push_back({{"name", axis.name},
                              {"quantity", quantity_name(axis.quantity)},
                              {"unit", axis.unit},
                              {"logarithmic", axis.logarithmic},
                              {"cells", axis.cells()}});
    if (!axis.vector.empty()) header["axes"].back()["vector"] = axis.vector;
    parts.push_back(pack(axis.edges));
  }
  if (!curve.resolution.empty()) parts.push_back(pack(curve.resolution));
  parts.front() = encode_picture(header);
  return Bytes::join(parts);
}

std::string curve_as_csv(const Curve& curve) {
  std::string text;
  for (const CurveAxis& axis : curve.axes) {
    for (const char* end : {" from", " to"})
      text += csv_text(in_unit(with_vector(axis.name, axis.vector) + end, axis.unit)) + ",";
  }
  text += csv_text(in_unit("value", curve.unit)) + ",error";
  const bool has_widths = !curve.resolution.empty();
  if (has_widths) text += "," + csv_text(in_unit("resolution", curve.axes.back().unit));
  text += "\r\n";
  const auto out = std::back_inserter(text);
  const size_t columns = curve.axes.back().cells();
  for (size_t at = 0; at < curve.values.size(); ++at) {
    for (const CurveAxis& axis : curve.axes) {
      const size_t cell = &axis == &curve.axes.back() ? at % columns : at / columns;
      fmt::format_to(out, "{},{},", axis.edges[cell], axis.edges[cell + 1]);
    }
    if (std::isnan(curve.values[at])) {
      text += has_widths ? ",," : ",";
    } else {
      fmt::format_to(out, "{},{:.7g}", curve.values[at], curve.errors[at]);
      if (has_widths) fmt::format_to(out, ",{:.7g}", curve.resolution[at]);
    }
    text += "\r\n";
  }
  return text;
}

// Its readers agree on no mark for comments, so it has none.
std::string curve_as_xye(const Curve& curve) {
  if (curve.axes.size() > 1) throw Error("an xye file has one axis; ask for one row of this curve");
  std::string text;
  append_points(curve, 0, {}, text);
  return text;
}

// GSAS takes each time for its bin's lower edge, and divides each value by the bin's width.
std::string curve_as_gsas(const Curve& curve, std::span<const double> difcs) {
  const CurveAxis& axis = curve.axes.back();
  const bool by_time = axis.quantity == Quantity::kTimeOfFlight;
  if (!by_time && axis.quantity != Quantity::kDSpacing)
    throw Error("a GSAS file needs a last axis of tof or d_spacing");
  if (by_time && !difcs.empty()) throw Error("an axis of tof takes no 'difc'");
  if (!by_time && difcs.size() != 1 && difcs.size() != curve.rows()) {
    throw Error(
        "a GSAS file has times of flight, so give the 'difc' of your instrument parameters: one, "
        "or one for each of the {} rows",
        curve.rows());
  }
  std::string text;
  const auto line = [&text](const std::string& words) {
    text += fmt::format("{:80.80}\r\n", words);
  };
  line(curve.instrument + " " + curve.name);
  for (const std::string& caution : curve.cautions()) {
    for (size_t at = 0; at < caution.size(); at += 78) line("# " + caution.substr(at, 78));
  }
  const size_t cells = axis.cells();
  for (size_t row = 0; row < curve.rows(); ++row) {
    const double difc = by_time ? 1 : difcs[row % difcs.size()];
    const double first = difc * axis.edges.front();
    if (!by_time)
      line(fmt::format("# DIFC {} with DIFA 0 and TZERO 0: each time is DIFC x d", difc));
    line(fmt::format("BANK {0} {1} {1} {2} 0 FXYE", curve.first_group + row, cells,
                     axis.logarithmic
                         ? fmt::format("SLOG {:.7g} {:.7g} {:.7g}", first, difc * axis.edges.back(),
                                       axis.width(0) / axis.edges.front())
                         : fmt::format("CONST {:.7g} {:.7g} 0", first, difc * axis.width(0))));
    for (size_t cell = 0, at = row * cells; cell < cells; ++cell, ++at) {
      const double width = curve.is_sum ? 1 : difc * axis.width(cell);
      const bool known = !std::isnan(curve.values[at]);
      line(fmt::format("{:20.9f} {:20.9e} {:20.9e}", difc * axis.edges[cell],
                       known ? curve.values[at] * width : 0, known ? curve.errors[at] * width : 0));
    }
  }
  return text;
}

// JSON is YAML too.
std::string curve_as_orso(const Curve& curve) {
  const CurveAxis& axis = curve.axes.back();
  if (axis.quantity != Quantity::kQz)
    throw Error("an ORSO file needs an axis of qz, or one of wavelength and an 'angle'");
  // Readers take a beam for unpolarized if the key is absent, and no description says what it is.
  Json settings{{"incident_angle", nullptr}, {"wavelength", nullptr}, {"polarization", nullptr}};
  if (const std::optional<double> angle = curve.angle_degrees) {
    const double product = 4 * M_PI * std::abs(std::sin(*angle * M_PI / 180));
    settings["incident_angle"] = {{"magnitude", *angle}, {"unit", "deg"}};
    settings["wavelength"] = {{"min", product / axis.edges.back()},
                              {"max", product / axis.edges.front()},
                              {"unit", "angstrom"}};
  }
  const Json source{
      {"owner", {{"name", nullptr}, {"affiliation", nullptr}}},
      {"experiment",
       {{"title", curve.name},
        {"instrument", curve.instrument},
        {"start_date", nullptr},
        {"probe", "neutron"}}},
      {"sample", {{"name", nullptr}}},
      {"measurement", {{"instrument_settings", settings}, {"data_files", Json::array()}}}};
  Json reduction{{"software", {{"name", "Halvard"}}}, {"call", to_text(curve.origin.at("recipe"))}};
  if (const std::vector<std::string> cautions = curve.cautions(); !cautions.empty())
    reduction["comment"] = fmt::format("{}", fmt::join(cautions, " "));
  std::string text;
  for (size_t row = 0; row < curve.rows(); ++row) {
    std::string points;
    append_points(curve, row, curve.resolution, points);
    // Readers cannot take a data set without points.
    if (points.empty()) continue;
    if (!text.empty()) {
      text += fmt::format("# data_set: {}\n{}", name_of_row(curve, row), points);
      continue;
    }
    text = fmt::format(
        "# # ORSO reflectivity data file | 1.1 standard | YAML encoding | "
        "https://www.reflectometry.org/\n"
        "# data_source: {}\n# reduction: {}\n# data_set: {}\n# columns:\n"
        "# - {{name: Qz, unit: 1/angstrom}}\n# - {{name: R, physical_quantity: {}}}\n"
        "# - {{error_of: R, error_type: uncertainty, value_is: sigma}}\n{}{}",
        to_text(source), to_text(reduction), name_of_row(curve, row), to_text(quantity_of(curve)),
        curve.resolution.empty() ? ""
                                 : "# - {error_of: Qz, error_type: resolution, value_is: sigma}\n",
        points);
  }
  if (text.empty()) throw Error("the curve has no value");
  return text;
}

}  // namespace halvard::gateway
