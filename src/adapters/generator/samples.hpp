#pragma once

// The physics of the samples that the generator can put in the beam. docs/reference/generator.md
// gives their numbers.

#include <string>
#include <vector>

#include "model/instrument/geometry.hpp"

namespace halvard::generator {

/// Some of the neutrons that reach a pixel. Their flight times form a triangle, so lines that
/// overlap by half add up to any smooth spectrum.
struct Line {
  double flight_ns = 0;
  double half_width_ns = 0;
  /// For each neutron that reaches the sample.
  double chance = 0;
  /// It moves as heat stretches the sample's lattice.
  bool of_lattice = false;
};

std::vector<std::string> sample_names();

/// One sample in one instrument's beam.
class Sample {
 public:
  /// `degrees` is a film's angle to the beam. Throws `Error` if the sample does not suit the
  /// instrument, which outlives it.
  Sample(const Instrument& instrument, const std::string& name, double degrees);

  /// How many states of the flipper it tells apart.
  uint32_t periods() const { return kind_ == kMagneticFilm ? 2 : 1; }
  std::vector<Line> at_pixel(const PixelGeometry& pixel, double solid_angle, uint32_t period) const;
  /// The whole beam, as far as the sample lets it through.
  std::vector<Line> at_monitor(double flight_path_m) const;

 private:
  /// In the order of `sample_names`.
  enum Kind : uint8_t {
    kSilicon,
    kEmptyCan,
    kVanadium,
    kSpheres,
    kSolvent,
    kEmptyBeam,
    kMagnons,
    kFilm,
    kMagneticFilm,
    kDirectBeam,
  };
  struct Reflection {
    double d = 0;
    double strength = 0;
    bool of_lattice = false;
  };

  void shape_beam();
  void add_cubic(double cell_edge, double strength, bool diamond);
  double wavelength(size_t step) const { return shortest_ + static_cast<double>(step) * step_; }
  /// The share of the beam in each angstrom.
  double flux(double wavelength) const;
  double transmission(double wavelength) const;
  /// The share of the neutrons of this wavelength that goes into each steradian.
  double smooth_part(const PixelGeometry& pixel, double wavelength, uint32_t period) const;
  std::vector<Line> elastic_lines(const PixelGeometry& pixel, uint32_t period) const;
  std::vector<Line> inelastic_lines(const PixelGeometry& pixel) const;

  const Instrument& instrument_;
  Kind kind_;
  double radians_;
  double shortest_ = 0;
  double step_ = 0;
  /// By step of wavelength. They sum to 1, and the first and the last are 0.
  std::vector<double> shares_;
  std::vector<Reflection> reflections_;
};

}  // namespace halvard::generator
