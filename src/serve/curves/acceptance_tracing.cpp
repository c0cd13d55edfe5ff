// How an `Acceptance` follows its pixels through the wavelengths.

#include <atomic>

#include "base/thread_pool.hpp"
#include "model/instrument/band.hpp"
#include "model/instrument/histogram.hpp"
#include "model/instrument/slicing.hpp"
#include "model/instrument/solid_angles.hpp"
#include "model/instrument/validate.hpp"
#include "platform/cores.hpp"
#include "serve/curves/acceptance.hpp"

namespace halvard::gateway {
namespace {

/// Over a step of this part of the wavelength, a neutron's path across the cells is taken as even.
constexpr double kWavelengthStep = 0.02;
/// A bin that begins at 0 is cut from this part of its end on.
constexpr double kFirstStep = 1.0 / 64;
/// In cells. A path that is shorter is a point, with rounding.
constexpr double kShortestWay = 1e-7;
/// Less than this comes only from rounding.
constexpr double kLeastSolidAngle = 1e-15;
/// It bounds the memory for the pixels' places.
constexpr uint32_t kPixelsAtOnce = 1 << 17;
constexpr uint32_t kPixelsOfAJob = 1 << 13;
/// Pixels that miss the cells are left out for about so many steps at a time.
constexpr size_t kStepsOfAJob = 8;
constexpr size_t kMostTracingThreads = 8;

bool holds_id(const std::vector<PixelRange>& sorted, uint32_t id) {
  const auto range = std::ranges::lower_bound(sorted, id, {}, &PixelRange::last);
  return range != sorted.end() && range->first <= id;
}

/// Where each step through a bin of wavelength ends.
std::vector<double> steps_through(double low, double high) {
  if (high <= 0) return {high};
  const double from = low > 0 ? std::max(low, high * kFirstStep * kFirstStep) : high * kFirstStep;
  const double count = std::ceil(std::log(high / from) / kWavelengthStep);
  std::vector<double> ends;
  for (int step = from > low ? 0 : 1; step < count; ++step)
    ends.push_back(from * std::pow(high / from, step / count));
  ends.push_back(high);
  return ends;
}

void check_size_of_pixel(const Bank& bank, uint32_t id, double solid_angle) {
  if (std::isnan(solid_angle)) {
    throw Error(
        "the size of pixel {} is not known, since the places around it do not lie in even rows and "
        "columns, or do not tell a gap from a wide tube; give bank '{}' a 'pixel_size', check its "
        "'position_file', 'id_order', 'width' and 'height', or mask such pixels",
        id, bank.name);
  }
  if (solid_angle > kLeastSolidAngle) return;
  throw Error(
      "the size of pixel {} is not known, since it and its neighbours span no solid angle; give "
      "bank '{}' a 'pixel_height' or places in three dimensions, or mask such pixels",
      id, bank.name);
}

/// Whether a pixel's value only rises or only falls with the wavelength.
bool goes_one_way(const Axis& axis) {
  return !axis.gravity && axis.quantity != Quantity::kQ && axis.quantity != Quantity::kDSpacing;
}

}  // namespace

/// One thread's state. Threads that trace different bins of wavelength share no weight.
class Acceptance::Tracer {
 public:
  explicit Tracer(Acceptance& of) : of_(of) {
    for (const AxisKernel& cut : of.cuts_) cuts_.push_back({&cut});
    for (const Side& side : of.sides_) sides_.push_back({&side});
  }

  /// Gives `take` the index of each pixel that may reach a cell in those bins.
  void sift(std::span<const Pixel> pixels, size_t first_bin, size_t end_bin,
            const std::function<void(size_t)>& take);
  void trace(std::span<const Pixel> pixels, size_t first_bin, size_t end_bin);

 private:
  /// By pixel, where its last step began and ended. Along a cut those are its own values, since its
  /// range may have no end.
  template <class Along>
  struct Step {
    const Along* along = nullptr;
    std::vector<double> from;
    std::vector<double> to;
  };

  // These take at most a block of pixels.
  void load(std::span<const Pixel> pixels);
  void set_wavelength(double wavelength, size_t count);
  /// Puts them in the columns' `values`.
  void find_values(const AxisKernel& kernel, std::span<const Pixel> pixels);
  void move_to(double wavelength, std::span<const Pixel> pixels);
  /// Shares the pixel's last step, which is in that bin, among the cells.
  void spread(const Pixel& pixel, size_t at, size_t bin);

  Acceptance& of_;
  std::vector<Step<AxisKernel>> cuts_;
  std::vector<Step<Side>> sides_;
  std::unique_ptr<EventColumns> columns_ = std::make_unique<EventColumns>();
  /// By pixel, the wavelengths that its band tells, the one that it has come to, and the last step.
  std::vector<std::ranges::minmax_result<double>> told_;
  std::vector<double> reached_;
  std::vector<double> steps_;
};

AcceptanceSize size_of_acceptance(const Instrument& described, const HistogramSpec& spec,
                                  const Tile& tile, const Axis& wavelengths) {
  AcceptanceSize size{.bins = wavelengths.bins};
  for (const uint32_t bank : banks_of(described, spec)) {
    if (tile.bank.value_or(bank) == bank) size.pixels += described.banks[bank].pixels();
  }
  uint64_t in_region = 0;
  for (const PixelRange& range : spec.region) in_region += 1ULL + range.last - range.first;
  if (in_region > 0) size.pixels = std::min(size.pixels, in_region);
  const std::vector<double> edges = bin_edges(wavelengths);
  for (size_t bin = 0; bin < wavelengths.bins; ++bin)
    size.steps += steps_through(edges[bin], edges[bin + 1]).size();
  const std::vector<Axis> axes = spec.axes();
  size.cells = is_of_pulse(axes.back()) ? 1 : tile.columns;
  if (!tile.is_map || !is_of_pulse(axes[axes.size() - 2])) size.cells *= tile.rows;
  return size;
}

// Threads that it starts have its own priority, which is low, so frames never wait for them.
void Acceptance::share_out(size_t jobs, bool is_large,
                           const std::function<void(Tracer&, size_t)>& work) {
  static const size_t kThreads =
      std::clamp<size_t>(shell::usable_cores() / 2, 1, kMostTracingThreads);
  std::atomic<size_t> next = 0;
  const auto take_jobs = [&] {
    Tracer tracer(*this);
    for (size_t job = next++; job < jobs; job = next++) work(tracer, job);
  };
  std::vector<std::future<void>> others(is_large ? std::clamp<size_t>(jobs, 1, kThreads) - 1 : 0);
  ThreadPool pool(others.size());
  for (std::future<void>& other : others) other = pool.submit(take_jobs);
  take_jobs();
  for (std::future<void>& other : others) other.get();
}

void Acceptance::add_pixels(const HistogramSpec& spec, const Tile& tile,
                            const std::vector<PixelRange>& mask) {
  const std::vector<PixelRange> region = normalise(spec.region);
  const uint32_t first_group = tile.origin / tile.grid.width + tile.y;
  for (const uint32_t number : banks_of(*described_, spec)) {
    const Bank& bank = described_->banks[number];
    if (tile.bank.value_or(number) != number) continue;
    if (!has_positions(bank.placement) || !has_flight_paths(*described_, bank))
      throw Error("solid angles need 'moderator_distance' and the place of bank '{}'", bank.name);
    const BankGeometry geometry(*described_, number);
    const SolidAngles solid_angles(bank, geometry);
    if (!solid_angles.has_area())
      throw Error("bank '{}' is a single line, so its pixels need a 'pixel_size'", bank.name);
    const std::vector<uint32_t> ids = pixel_ids(bank);
    const PixelGrid grid = bank.grid();
    const auto find = [&](Tracer& tracer, uint32_t begin, uint32_t end) {
      std::vector<Pixel> counted;
      counted.reserve(end - begin);
      Found found;
      for (uint32_t at = begin; at < end; ++at) {
        if (holds_id(mask, ids[at]) || !(region.empty() || holds_id(region, ids[at]))) continue;
        const uint32_t line =
            tile.is_map ? 0 : group_of(*described_, spec, number, at) - first_group;
        if (line >= tile.height) continue;
        counted.push_back({geometry.at(at), 0, line / tile.step_y, grid.cell_of(at), at});
        found.shortest_path_m =
            std::min(found.shortest_path_m, counted.back().geometry.flight_path_m);
      }
      tracer.sift(counted, 0, bins(), [&](size_t at) {
        found.pixels.emplace_back(counted[at]).solid_angle = solid_angles.of(counted[at].position);
      });
      return found;
    };
    for (uint32_t first = 0; first < ids.size(); first += kPixelsAtOnce) {
      const uint32_t end = std::min<uint32_t>(ids.size(), first + kPixelsAtOnce);
      std::vector<Found> jobs((end - first + kPixelsOfAJob - 1) / kPixelsOfAJob);
      share_out(jobs.size(), /*is_large=*/true, [&](Tracer& tracer, size_t job) {
        const uint32_t begin = first + job * kPixelsOfAJob;
        jobs[job] = find(tracer, begin, std::min(end, begin + kPixelsOfAJob));
      });
      std::vector<Pixel> pixels;
      for (const Found& found : jobs) {
        shortest_path_m_ = std::min(shortest_path_m_, found.shortest_path_m);
        pixels.insert(pixels.end(), found.pixels.begin(), found.pixels.end());
      }
      for (const Pixel& one : pixels) check_size_of_pixel(bank, ids[one.position], one.solid_angle);
      add(pixels);
    }
  }
}

void Acceptance::add(std::span<const Pixel> pixels) {
  for (const Pixel& pixel : pixels)
    shortest_path_m_ = std::min(shortest_path_m_, pixel.geometry.flight_path_m);
  std::vector<size_t> firsts{0};
  for (size_t bin = 0, steps = 0; bin < bins(); ++bin) {
    steps += steps_through(edges_[bin], edges_[bin + 1]).size();
    if (steps < kStepsOfAJob && bin + 1 < bins()) continue;
    firsts.push_back(bin + 1);
    steps = 0;
  }
  share_out(firsts.size() - 1, pixels.size() >= events::kBlockEvents,
            [&](Tracer& tracer, size_t job) {
              std::vector<Pixel> reaching;
              tracer.sift(pixels, firsts[job], firsts[job + 1],
                          [&](size_t at) { reaching.push_back(pixels[at]); });
              tracer.trace(reaching, firsts[job], firsts[job + 1]);
            });
}

// A pixel that is beyond the same end of a range at both wavelengths is so in between.
void Acceptance::Tracer::sift(std::span<const Pixel> pixels, size_t first_bin, size_t end_bin,
                              const std::function<void(size_t)>& take) {
  std::vector<const AxisKernel*> kernels;
  for (const AxisKernel& cut : of_.cuts_) kernels.push_back(&cut);
  for (const Side& side : of_.sides_) kernels.push_back(&side.kernel);
  std::erase_if(kernels, [](const AxisKernel* one) { return !goes_one_way(one->axis); });
  for (size_t first = 0; first < pixels.size(); first += events::kBlockEvents) {
    const auto block =
        pixels.subspan(first, std::min<size_t>(events::kBlockEvents, pixels.size() - first));
    load(block);
    // For each kernel, a bit for being below its range, and one for being above.
    std::array<std::array<uint32_t, events::kBlockEvents>, 2> beyond{};
    for (const size_t end : {0, 1}) {
      set_wavelength(of_.edges_[end == 0 ? first_bin : end_bin], block.size());
      for (const AxisKernel* kernel : kernels) {
        find_values(*kernel, block);
        const auto [low, high] = std::pair(kernel->axis.low, kernel->axis.high);
        for (size_t at = 0; at < block.size(); ++at) {
          const double value = columns_->values[at];
          beyond[end][at] =
              beyond[end][at] << 2 | (value < low ? 1U : 0U) | (value >= high ? 2U : 0U);
        }
      }
    }
    for (size_t at = 0; at < block.size(); ++at) {
      if ((beyond[0][at] & beyond[1][at]) == 0) take(first + at);
    }
  }
}

void Acceptance::Tracer::trace(std::span<const Pixel> pixels, size_t first_bin, size_t end_bin) {
  const std::vector<double>& edges = of_.edges_;
  for (size_t first = 0; first < pixels.size(); first += events::kBlockEvents) {
    const auto block =
        pixels.subspan(first, std::min<size_t>(events::kBlockEvents, pixels.size() - first));
    load(block);
    move_to(edges[first_bin], block);
    for (size_t bin = first_bin; bin < end_bin; ++bin) {
      for (const double wavelength : steps_through(edges[bin], edges[bin + 1])) {
        move_to(wavelength, block);
        for (size_t at = 0; at < block.size(); ++at) {
          if (steps_[at] > 0) spread(block[at], at, bin);
        }
      }
    }
  }
}

void Acceptance::Tracer::load(std::span<const Pixel> pixels) {
  EventColumns& columns = *columns_;
  told_.resize(pixels.size());
  reached_.resize(pixels.size());
  steps_.resize(pixels.size());
  for (size_t at = 0; at < pixels.size(); ++at) {
    const PixelGeometry& pixel = pixels[at].geometry;
    std::tie(columns.x[at], columns.y[at], columns.z[at]) = std::tuple_cat(pixel.position);
    columns.l2_m[at] = pixel.l2_m;
    columns.path_m[at] = pixel.flight_path_m;
    columns.difc[at] = pixel.difc;
    columns.difa[at] = pixel.difa;
    columns.tzero[at] = pixel.tzero;
    told_[at] = of_.told_after(pixel.flight_path_m);
  }
}

void Acceptance::Tracer::set_wavelength(double wavelength, size_t count) {
  EventColumns& columns = *columns_;
  columns.begin(count);
  const double delay_ns = of_.described_->emission_delay_ns();
  for (size_t at = 0; at < count; ++at) {
    const double within = std::min(std::max(wavelength, told_[at].min), told_[at].max);
    steps_[at] = within - std::exchange(reached_[at], within);
    columns.flight_ns[at] = slowness_of(within) * columns.path_m[at] + delay_ns;
  }
}

void Acceptance::Tracer::find_values(const AxisKernel& kernel, std::span<const Pixel> pixels) {
  const Quantity quantity = kernel.axis.quantity;
  // The kernel gives a whole block's angles more quickly.
  if (!is_of_pixel(kernel.axis) || quantity == Quantity::kTwoTheta)
    return kernel.find_values(*columns_);
  for (size_t at = 0; at < pixels.size(); ++at)
    columns_->values[at] = value_of_pixel(quantity, pixels[at].geometry, pixels[at].in_bank);
}

void Acceptance::Tracer::move_to(double wavelength, std::span<const Pixel> pixels) {
  const EventColumns::Column& values = columns_->values;
  set_wavelength(wavelength, pixels.size());
  for (auto& [cut, from, to] : cuts_) {
    find_values(*cut, pixels);
    from.swap(to);
    from.resize(pixels.size());
    to.assign(values.begin(), values.begin() + std::ssize(pixels));
  }
  for (auto& [side, from, to] : sides_) {
    find_values(side->kernel, pixels);
    from.swap(to);
    from.resize(pixels.size());
    to.resize(pixels.size());
    for (size_t at = 0; at < pixels.size(); ++at) {
      to[at] = (side->kernel.place_of(values[at]) - side->first_bin) / side->bins_in_cell;
      if (std::abs(to[at] - from[at]) < kShortestWay) from[at] = to[at];
    }
  }
}

// The step is a straight line through the cells, and each gets the part of it that lies within.
void Acceptance::Tracer::spread(const Pixel& pixel, size_t at, size_t bin) {
  // These two are in widths of the bin, and the second counts from its middle.
  const double length = steps_[at] / of_.widths_[bin];
  const double start = (reached_[at] - of_.middles_[bin]) / of_.widths_[bin] - length;
  double done = 0;
  double last = 1;
  for (const auto& [cut, froms, tos] : cuts_) {
    const double from = froms[at];
    const double way = tos[at] - from;
    if (!std::isfinite(way) || (way == 0 && !cut->holds(from))) return;
    if (way == 0) continue;
    const auto [enters, leaves] =
        std::minmax({(cut->axis.low - from) / way, (cut->axis.high - from) / way});
    std::tie(done, last) = std::pair(std::max(done, enters), std::min(last, leaves));
  }
  for (const auto& [side, froms, tos] : sides_) {
    const double from = froms[at];
    const double way = tos[at] - from;
    if (!std::isfinite(way) || (way == 0 && (from < 0 || from >= side->end))) return;
    if (std::min(from, from + way) >= 0 && std::max(from, from + way) < side->end) continue;
    done = std::max(done, std::min(-from / way, (side->end - from) / way));
    last = std::min(last, std::max(-from / way, (side->end - from) / way));
  }
  constexpr double kJustAfter = 1e-9;
  while (done + kJustAfter < last) {
    size_t index = pixel.row * of_.row_stride_ + bin;
    double until = last;
    for (const auto& [side, froms, tos] : sides_) {
      const double from = froms[at];
      const double way = tos[at] - from;
      const double cell =
          std::floor(std::clamp(from + way * (done + kJustAfter), 0.0, side->end * (1 - 1e-15)));
      index += static_cast<size_t>(cell) * side->stride;
      if (way != 0) until = std::min(until, (cell + (way > 0 ? 1 : 0) - from) / way);
    }
    // Only rounding on an edge can keep it from getting on.
    if (until <= done) until = last;
    const double weight = pixel.solid_angle * length * (until - done);
    const double offset = start + length * (done + until) / 2;
    of_.weights_[index] += weight;
    if (std::abs(offset) <= 0.5) of_.leanings_[index] += static_cast<float>(weight * offset);
    done = until;
  }
}

}  // namespace halvard::gateway
