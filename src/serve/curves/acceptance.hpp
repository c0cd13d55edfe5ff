#pragma once

// How much solid angle sends a neutron of each wavelength into each cell of a curve.

#include <functional>

#include "compute/fold/axis_kernel.hpp"
#include "model/instrument/geometry.hpp"
#include "serve/pictures/picture.hpp"

namespace halvard::gateway {

/// What it takes to work an acceptance out.
struct AcceptanceSize {
  uint64_t pixels = 0;
  /// Each pixel is followed through so many wavelengths.
  uint64_t steps = 0;
  /// It keeps a weight for each cell and each of the monitor's bins.
  uint64_t cells = 0;
  uint64_t bins = 0;
};

AcceptanceSize size_of_acceptance(const Instrument& described, const HistogramSpec& spec,
                                  const Tile& tile, const Axis& wavelengths);

/// How much a spectrum rises across one bin, in counts, and by how much that may be off.
struct Slope {
  double rise = 0;
  double doubt = 0;
  /// How far the spectrum may be from that line, if it has an edge or a peak in the bin.
  double roughness = 0;
  /// In an outermost bin, how many counts an edge could take and still pass for noise.
  double hidden = 0;
};

class Acceptance {
 public:
  static constexpr size_t kWeightBytes = sizeof(double) + sizeof(float);

  struct Pixel {
    PixelGeometry geometry;
    double solid_angle = 0;
    /// Where the tile's rows are groups of pixels, its own.
    uint32_t row = 0;
    PixelGrid::Cell in_bank;
    /// In its bank's list of ids.
    uint32_t position = 0;
  };

  /// `tile` is a map, or of a histogram with one axis. `described` outlives the calls of `add`.
  /// The incident monitor has `wavelengths` as its axis, and a path only if the band unwraps it.
  Acceptance(const Instrument& described, const HistogramSpec& spec, const Tile& tile,
             const Axis& wavelengths, std::optional<double> monitor_path_m = {});

  void add(std::span<const Pixel> pixels);
  /// Adds all that the tile counts, but for the masked. Throws `Error`.
  void add_pixels(const HistogramSpec& spec, const Tile& tile, const std::vector<PixelRange>& mask);

  /// In steradians, by bin of wavelength, for neutrons that are spread evenly over the part of it
  /// that the monitor counts.
  std::span<const double> of(uint32_t row, uint32_t column) const {
    return std::span(weights_).subspan(row * row_stride_ + column * column_stride_, bins());
  }
  /// What to add to those for each unit of the bin's slope. A cell may have only one end of a bin.
  std::span<const float> leaning_of(uint32_t row, uint32_t column) const {
    return std::span(leanings_).subspan(row * row_stride_ + column * column_stride_, bins());
  }
  /// By bin. It takes them from the neighbours, and they are 0 at a peak or a dip.
  std::vector<Slope> slopes_of(std::span<const uint64_t> counts) const;
  /// Of the wavelengths at which frames overlap after that path, the part that a pixel counts.
  double counted_part_of_overlap(double path_m) const;
  /// Under a band with no end, the wavelength from which the incident monitor takes neutrons for
  /// the next pulse's, if a pixel still tells them.
  std::optional<double> monitor_wraps_from() const;
  size_t bytes() const { return weights_.size() * kWeightBytes; }

 private:
  /// One of the axes that a pixel and a wavelength decide. Places along it count in cells.
  struct Side {
    AxisKernel kernel;
    double first_bin = 0;
    double bins_in_cell = 1;
    double end = 0;
    size_t stride = 0;
  };
  /// Of some counted pixels, those that may reach a cell.
  struct Found {
    std::vector<Pixel> pixels;
    /// Of them all.
    double shortest_path_m = HUGE_VAL;
  };
  class Tracer;

  /// The wavelengths that the band can tell after that path.
  std::ranges::minmax_result<double> told_after(double path_m) const;
  size_t bins() const { return edges_.size() - 1; }
  /// By bin, how the spectrum's density bends there. It is NaN where a neighbour is not counted.
  struct Bend {
    double size = NAN;
    double by_chance = NAN;

    bool is_beyond_chance() const { return std::abs(size) > by_chance; }
  };
  std::vector<Bend> bends_of(std::span<const uint64_t> counts) const;
  double roughness_at(size_t bin, std::span<const Bend> bends, double counts) const;
  double hidden_at(size_t bin, std::span<const Bend> bends, double counts) const;
  /// Does each job once, and a large lot of them on several threads.
  void share_out(size_t jobs, bool is_large, const std::function<void(Tracer&, size_t)>& work);

  const Instrument* described_;
  std::optional<Band> band_;
  double pulse_hz_;
  std::optional<double> monitor_path_m_;
  double shortest_path_m_ = HUGE_VAL;
  std::vector<double> edges_;
  /// By bin, of its part that the monitor counts.
  std::vector<double> widths_;
  /// The middles of those parts, or NaN where it counts none.
  std::vector<double> middles_;
  std::vector<Side> sides_;
  std::vector<AxisKernel> cuts_;
  /// They are 0 for an axis of the pulse.
  size_t row_stride_ = 0;
  size_t column_stride_ = 0;
  std::vector<double> weights_;
  std::vector<float> leanings_;
};

}  // namespace halvard::gateway
