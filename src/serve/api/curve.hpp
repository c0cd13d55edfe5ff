#pragma once

// Reduced curves. docs/reference/curves.md gives the meaning of each field.

#include "model/instrument/histogram.hpp"
#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// A published result that a recipe names.
struct ArrayChoice {
  /// The recipe's key.
  std::string key;
  std::string name;
  /// The sample's, if it is `kNoRun`.
  RunId run = kNoRun;
  std::optional<uint64_t> version;
};

/// scale * (sample - background_scale * background) / (reference - reference_background), where
/// each of the four is its runs' counts over their exposure.
struct Recipe {
  /// As a `Normalisation`.
  std::string per = "charge";
  std::vector<RunId> also;
  std::vector<RunId> background;
  std::vector<RunId> reference;
  std::vector<RunId> reference_background;
  /// They are the sample's if these are empty.
  std::string background_histogram;
  std::string reference_histogram;
  double background_scale = 1;
  double scale = 1;

  /// Monitors' histograms by wavelength. With the first, the exposure has the solid angle.
  std::string incident;
  std::string transmitted;
  RunId empty_beam = kNoRun;
  RunId transmission_run = kNoRun;
  RunId background_transmission_run = kNoRun;
  std::optional<double> thickness_cm;

  std::optional<double> angle_degrees;
  bool density = false;
  bool ki_over_kf = false;
  /// The curve is the sample's exposure itself.
  bool coverage = false;
  /// The periods of spin up and down, or none.
  std::vector<uint64_t> asymmetry;

  std::optional<ArrayChoice> factor;
  std::optional<ArrayChoice> resolution;

  /// As it was given.
  std::string text;
};

/// The keys of its JSON form.
const std::vector<std::string_view>& recipe_keys();
/// Throws a `Refusal`.
Recipe parse_recipe(const Json& json);

struct CurveAxis {
  Quantity quantity = Quantity::kTimeOfFlight;
  std::string name;
  std::string unit;
  bool logarithmic = false;
  /// They rise.
  std::vector<double> edges;
  /// As in an `Axis`.
  std::vector<double> vector;

  size_t cells() const { return edges.size() - 1; }
  /// Whether its bins are whole numbers, each of which is its bin's lower edge.
  bool is_numbered() const { return first_number_of(quantity).has_value(); }
  double centre(size_t cell) const;
  double width(size_t cell) const { return edges[cell + 1] - edges[cell]; }
};

struct Curve {
  /// A ratio is one to a reference.
  enum class Kind : uint8_t { kIntensity, kRatio, kAsymmetry };

  /// One or two. The values are in C order, and NaN where there is none.
  std::vector<CurveAxis> axes;
  std::vector<double> values;
  std::vector<double> errors;
  /// Each cell's standard deviation along the last axis. It may be empty.
  std::vector<double> resolution;
  Kind kind = Kind::kIntensity;
  std::string unit;
  /// Whether a value is a sum over its cell, and so grows with the cell.
  bool is_sum = false;
  std::optional<double> angle_degrees;
  /// Where each row is one group, the first one's number, counting from 1.
  uint32_t first_group = 1;
  std::string instrument;
  /// The histogram and its pulses, fit for a file's name.
  std::string name;
  /// What it was made from, as in docs/reference/api.md.
  Json origin;

  size_t rows() const { return values.size() / axes.back().cells(); }
  /// All that someone who has only its file must be told: its notes, and whether it is complete.
  std::vector<std::string> cautions() const;
};

}  // namespace halvard::gateway
