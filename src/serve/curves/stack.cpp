#include "serve/curves/stack.hpp"

#include "model/instrument/slicing.hpp"
#include "serve/curves/gather.hpp"
#include "serve/curves/notes.hpp"
#include "serve/curves/rates.hpp"

namespace halvard::gateway {
namespace {

constexpr size_t kMaxStackedNotes = 8;

/// What a scan is expected to change from run to run. Only solid angles allow for that.
bool is_scanned(const std::string& part) {
  return part == "goniometer" || part.starts_with("position/");
}

void add_counts(const Instrument& first, const Measurement& run, Counted& all) {
  const Counted& more = run.detectors;
  std::ranges::transform(all.counts, more.counts, all.counts.begin(), std::plus());
  for (size_t cell = 0; cell < all.divisors.size(); ++cell) {
    if (more.divisors[cell] > 0) all.divisors[cell] += more.divisors[cell];
  }
  std::set<std::string> unlike = unlike_parts(first, all.spec, all.parts, more.parts);
  if (run.flux) std::erase_if(unlike, is_scanned);
  all.changed.merge(unlike);
}

}  // namespace

void Stack::add(const Instrument& first, Ingredients& run, const FindAcceptance& find_acceptance,
                PixelNotes& pixel_notes) {
  finish_gathering(first, run);
  check_size(first, run);
  const Measurement& one = run.sample.front();
  const Counted& own = one.detectors;
  if (cells.empty()) {
    cells.resize(own.counts.size());
    refusal = own.left_out;
    detectors = {.spec = own.spec,
                 .tile = own.tile,
                 .counts = std::vector<uint64_t>(cells.size()),
                 .divisors = std::vector<double>(cells.size()),
                 .monitor = own.monitor,
                 .mask = own.mask,
                 .parts = own.parts};
    spectrum = one.flux;
    // Notes on its shape are of all the runs.
    if (spectrum) spectrum->extent.run = kNoRun;
  }
  detectors.extent.add_run(own.extent);
  std::vector<std::string> its_notes;
  if (own.left_out.empty()) {
    refusal.clear();
    add_counts(first, one, detectors);
    Inputs inputs;
    Rates(first, run.sample, {}, inputs, find_acceptance).add_to(cells);
    its_notes = notes_on(first, run, find_acceptance, pixel_notes);
  } else if (!has_pulse_axis(own.spec) || std::ranges::any_of(own.counts, std::identity())) {
    // Most runs of a ramp have nothing in a given slice, which is not worth a note.
    its_notes = {fmt::format("It leaves out {}.", own.left_out)};
  }
  for (std::string& note : its_notes) {
    if (std::ranges::count(notes, note) > 0) continue;
    notes.size() < kMaxStackedNotes ? notes.push_back(std::move(note)) : void(++more_notes);
  }
}

}  // namespace halvard::gateway
