// Whatever a caller sends as a target, a command or a view is refused, or can be carried out.

#include "gateway/toy.hpp"
#include "model/instrument/histogram.hpp"
#include "serve/api/orders.hpp"
#include "serve/api/reductions.hpp"
#include "serve/curves/curve_files.hpp"
#include "serve/curves/curve_maker.hpp"
#include "serve/http/http.hpp"
#include "serve/pictures/csv.hpp"

namespace halvard::gateway {
namespace {

void draw(const Recipe& recipe, const HistogramSpec& spec, const Cells& cells) try {
  const Counted counted{
      spec, {}, cells.tiles.front(), cells.values, std::vector(cells.values.size(), 2.0)};
  PixelNotes pixel_notes(toy());
  const Curve curve = make_curve(toy(), {recipe, {{counted}}, {{counted}}}, nullptr, pixel_notes);
  encode_curve(curve, true, 1);
  curve_as_csv(curve);
  curve_as_gsas(curve, std::array{recipe.scale});
} catch (const Error& error) {
  throw Refusal(Status::kConflict, "{}", error.what());
}

void paint(const Json& json) {
  const View view = parse_view(toy(), json);
  if (view.region) pixels_in(toy(), *view.region);
  for (const HistogramSpec& spec : toy().settings.histograms) {
    const uint32_t size = shape_of(toy(), spec).size();
    Summed summed = image_of(std::vector<uint64_t>(size, 300), size);
    summed.spec = spec;
    Cells cells{plan_tiles(toy(), view, summed.spec)};
    reduce(summed, cells);
    encode_picture(toy(), summed, cells, view.coarse, 1);
    if (spec.axis) encode_csv(toy(), spec, cells, std::array{2.0});
    if (spec.axis && view.curve) draw(*view.curve, spec, cells);
  }
}

void serve(uint8_t kind, const std::string& text) {
  Request request;
  if (kind % 5 == 0) parse_target(text, request);
  if (kind % 5 == 1) SiteCheck({"http://127.0.0.1:1"}).check(text, text);
  if (kind % 5 == 2) parse_command(toy(), parse_json(R"({"command":")" + text));
  if (kind % 5 == 4)
    parse_reduction(toy(), {Pulse{600}, Pulse{6000}}, parse_json(R"({"name":"a",")" + text));
  if (kind % 5 == 3) paint(parse_json(R"({"histogram":"image",")" + text));
}

}  // namespace
}  // namespace halvard::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    if (size > 0) halvard::gateway::serve(data[0], std::string(data + 1, data + size));
  } catch (const halvard::gateway::Refusal&) {
    return 0;
  }
  return 0;
}
