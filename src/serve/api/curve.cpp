#include "serve/api/curve.hpp"

#include <boost/algorithm/string.hpp>

#include <set>

#include "model/instrument/bin_range.hpp"
#include "model/instrument/spelling.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxRunsOfATerm = 32;

/// From one number, a list, or a text such as `3,4`. None comes twice.
std::vector<uint64_t> numbers_in(const Fields& fields, const char* key) {
  const Json* given = fields.find(key);
  if (given == nullptr) return {};
  Json list = given->is_array() ? *given : Json::array({*given});
  if (given->is_string()) {
    std::vector<std::string> words;
    list.clear();
    for (const std::string& word :
         boost::split(words, given->get_ref<const std::string&>(), boost::is_any_of(","))) {
      const auto number = parse_number<uint64_t>(boost::trim_copy(word));
      list.push_back(number ? Json(*number) : Json(word));
    }
  }
  std::vector<uint64_t> numbers;
  for (const Json& item : list_of(list, key, 0, kMaxRunsOfATerm))
    numbers.push_back(value_as<uint64_t>(item, key));
  if (std::set(numbers.begin(), numbers.end()).size() < numbers.size())
    throw Refusal(Status::kBadRequest, "'{}' has a number twice", key);
  return numbers;
}

std::vector<RunId> runs_in(const Fields& fields, const char* key) {
  std::vector<RunId> runs = numbers_in(fields, key);
  if (std::ranges::count(runs, kNoRun) > 0)
    throw Refusal(Status::kBadRequest, "the runs of '{}' count from 1", key);
  return runs;
}

std::string histogram_in(const Fields& fields, const char* key) {
  const auto name = fields.maybe<std::string>(key);
  if (const auto cause = name ? check_name(*name) : std::nullopt)
    throw Refusal(Status::kBadRequest, "'{}' is no histogram's name: {:.200}", key, *cause);
  return name.value_or("");
}

std::optional<ArrayChoice> array_in(const Fields& fields, const std::string& key) {
  const auto name = fields.maybe<std::string>(key.c_str());
  const RunId run = fields.get((key + "_run").c_str(), kNoRun);
  const auto version = fields.maybe<uint64_t>((key + "_version").c_str());
  if (name) return ArrayChoice{key, *name, run, version};
  if (run == kNoRun && !version) return std::nullopt;
  throw Refusal(Status::kBadRequest, "'{0}_run' and '{0}_version' need a '{0}'", key);
}

void check_recipe(const Recipe& recipe) {
  const auto require = [](bool holds, const char* sentence) {
    if (!holds) throw Refusal(Status::kBadRequest, "{}", sentence);
  };
  require(!recipe.reference.empty() ||
              (recipe.reference_background.empty() && recipe.reference_histogram.empty()),
          "'reference_background' and 'reference_histogram' need a 'reference'");
  require(recipe.transmitted.empty() == (recipe.empty_beam == kNoRun),
          "'transmitted' and 'empty_beam' need each other");
  require(!recipe.incident.empty() || (recipe.transmitted.empty() && !recipe.thickness_cm),
          "'transmitted' and 'thickness' need 'incident'");
  require(!recipe.transmitted.empty() ||
              (recipe.transmission_run == kNoRun && recipe.background_transmission_run == kNoRun),
          "a transmission run needs 'transmitted'");
  require(!recipe.background.empty() ||
              (recipe.background_transmission_run == kNoRun && recipe.background_scale == 1 &&
               recipe.background_histogram.empty()),
          "a background's scale, histogram and transmission run need a 'background'");
  require(!recipe.coverage ||
              (recipe.background.empty() && recipe.reference.empty() && recipe.asymmetry.empty() &&
               !recipe.density && !recipe.thickness_cm && !recipe.factor && recipe.scale == 1),
          "'coverage' is the sample's exposure alone, with no background, reference, asymmetry, "
          "density, thickness, factor or scale");
  require(recipe.thickness_cm.value_or(1) > 0, "'thickness' must be above 0 cm");
  const double angle = std::abs(recipe.angle_degrees.value_or(1));
  require(angle > 0 && angle <= 90, "'angle' must be from -90 to 90 degrees, and not 0");
  require(recipe.asymmetry.empty() || recipe.asymmetry.size() == 2,
          "'asymmetry' must be two periods: that of spin up, and that of spin down");
}

}  // namespace

double CurveAxis::centre(size_t cell) const {
  return bin_centre(quantity, edges[cell], edges[cell + 1]);
}

std::vector<std::string> Curve::cautions() const {
  std::vector<std::string> all = origin.at("notes");
  if (origin.at("complete") != true)
    all.insert(all.begin(), "Some events of these pulses are still to come, or lost.");
  return all;
}

const std::vector<std::string_view>& recipe_keys() {
  static const std::vector<std::string_view> kKeys{"per",
                                                   "also",
                                                   "background",
                                                   "background_scale",
                                                   "reference",
                                                   "reference_background",
                                                   "background_histogram",
                                                   "reference_histogram",
                                                   "scale",
                                                   "incident",
                                                   "transmitted",
                                                   "empty_beam",
                                                   "transmission_run",
                                                   "background_transmission_run",
                                                   "thickness",
                                                   "angle",
                                                   "density",
                                                   "ki_over_kf",
                                                   "coverage",
                                                   "asymmetry",
                                                   "factor",
                                                   "factor_run",
                                                   "factor_version",
                                                   "resolution",
                                                   "resolution_run",
                                                   "resolution_version"};
  return kKeys;
}

Recipe parse_recipe(const Json& json) {
  const Fields fields(json, "a curve", recipe_keys());
  Recipe recipe{.per = fields.get<std::string>("per", "charge"),
                .also = runs_in(fields, "also"),
                .background = runs_in(fields, "background"),
                .reference = runs_in(fields, "reference"),
                .reference_background = runs_in(fields, "reference_background"),
                .background_histogram = histogram_in(fields, "background_histogram"),
                .reference_histogram = histogram_in(fields, "reference_histogram"),
                .background_scale = fields.get("background_scale", 1.0),
                .scale = fields.get("scale", 1.0),
                .incident = histogram_in(fields, "incident"),
                .transmitted = histogram_in(fields, "transmitted"),
                .empty_beam = fields.get("empty_beam", kNoRun),
                .transmission_run = fields.get("transmission_run", kNoRun),
                .background_transmission_run = fields.get("background_transmission_run", kNoRun),
                .thickness_cm = fields.maybe<double>("thickness"),
                .angle_degrees = fields.maybe<double>("angle"),
                .density = fields.get("density", false),
                .ki_over_kf = fields.get("ki_over_kf", false),
                .coverage = fields.get("coverage", false),
                .asymmetry = numbers_in(fields, "asymmetry"),
                .factor = array_in(fields, "factor"),
                .resolution = array_in(fields, "resolution"),
                .text = to_text(json)};
  if (recipe.per.empty() || (!recipe.incident.empty() && fields.find("per") != nullptr))
    throw Refusal(Status::kBadRequest,
                  "'per' is charge or monitor:NAME, and 'incident' replaces it");
  check_recipe(recipe);
  return recipe;
}

}  // namespace halvard::gateway
