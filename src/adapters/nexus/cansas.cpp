#include "adapters/nexus/cansas.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

#include "adapters/nexus/hdf5.hpp"

namespace halvard::nexus {
namespace {

using gateway::Curve;
using gateway::CurveAxis;

Node cansas_group(const Node& parent, const char* name, const char* nexus, const char* cansas) {
  return parent.add_group(name, nexus).set("canSAS_class", cansas);
}

void write_intensity(const Node& data, const Curve& curve) {
  const bool is_map = curve.axes.size() > 1;
  const size_t columns = curve.axes.back().cells();
  std::vector<std::vector<double>> places(curve.axes.size());
  std::vector<double> values;
  std::vector<double> errors;
  std::vector<double> widths;
  std::vector<int32_t> masked;
  for (size_t at = 0; at < curve.values.size(); ++at) {
    if (!is_map && std::isnan(curve.values[at])) continue;
    values.push_back(curve.values[at]);
    errors.push_back(curve.errors[at]);
    if (!curve.resolution.empty()) widths.push_back(curve.resolution[at]);
    masked.push_back(std::isnan(curve.values[at]) ? 1 : 0);
    places.back().push_back(curve.axes.back().centre(at % columns));
    if (is_map) places.front().push_back(curve.axes.front().centre(at / columns));
  }
  if (values.empty()) throw Error("the curve has no value");
  const Shape shape = is_map ? Shape{curve.rows(), columns} : Shape{values.size()};
  const std::string unit = curve.unit == "1/cm" ? curve.unit : "arbitrary";
  data.set("signal", "I")
      .set_texts("I_axes", std::vector<std::string>(curve.axes.size(), "Q"))
      .set_numbers("Q_indices", is_map ? std::vector{0.0, 1.0} : std::vector{0.0}, Number::kInt32)
      .set("mask", "Mask");
  data.add("Mask", masked, shape);
  data.add("I", values, shape).set("units", unit).set("uncertainties", "Idev");
  data.add("Idev", errors, shape).set("units", unit);
  for (size_t axis = 0; axis < places.size(); ++axis)
    data.add("Q" + curve.axes[axis].name.substr(1), places[axis], shape).set("units", "1/angstrom");
  if (widths.empty()) return;
  data.child("Q").set("resolutions", "Qdev");
  data.add("Qdev", widths, shape).set("units", "1/angstrom");
}

void write_cansas(const Node& root, const Curve& curve) {
  root.set("default", "sasentry01");
  const Node entry = cansas_group(root, "sasentry01", "NXentry", "SASentry");
  entry.set("version", "1.1").set("default", "sasdata01");
  entry.add_text("definition", "NXcanSAS");
  entry.add_text("title", curve.instrument + " " + curve.name);
  entry.add_text("run", curve.origin.at("last_run").dump());
  write_intensity(cansas_group(entry, "sasdata01", "NXdata", "SASdata"), curve);
  const Node process = cansas_group(entry, "sasprocess", "NXprocess", "SASprocess");
  process.add_text("name", "Halvard");
  process.add_text("description", gateway::to_text(curve.origin.at("recipe")));
  const std::vector<std::string> cautions = curve.cautions();
  if (cautions.empty()) return;
  cansas_group(entry, "sasnote", "NXcollection", "SASnote")
      .add_text("notes", fmt::format("{}", fmt::join(cautions, "\n")));
}

}  // namespace

std::string curve_as_cansas(const Curve& curve) {
  std::vector<Quantity> quantities;
  for (const CurveAxis& axis : curve.axes) quantities.push_back(axis.quantity);
  std::ranges::sort(quantities);
  if (quantities != std::vector{Quantity::kQ} &&
      quantities != std::vector{Quantity::kQx, Quantity::kQy}) {
    throw Error("an NXcanSAS file needs an axis of q, or axes of qx and qy");
  }
  std::string path = std::filesystem::temp_directory_path() / "halvard-curve-XXXXXX";
  const int descriptor = ::mkstemp(path.data());
  if (descriptor < 0) throw Error("cannot create {}", path);
  ::close(descriptor);
  const std::unique_ptr<const char, int (*)(const char*)> removal(path.c_str(), ::unlink);
  Node::create(path, [&](const Node& root) { write_cansas(root, curve); });
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace halvard::nexus
