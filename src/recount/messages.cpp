#include "recount/messages.hpp"

#include <numeric>

namespace halvard::recount {

CountReply reply_with(const Sums& sums, SourceIndex source) {
  CountReply reply{.tallies = sums.tallies.at(source)};
  for (const Histogram& histogram : sums.histograms) {
    SparseHistogram sparse{.outside = histogram.outside, .tallies = histogram.tallies[source]};
    for (uint32_t bin = 0, last = 0; bin < histogram.bins.size(); ++bin) {
      if (histogram.bins[bin] == 0) continue;
      sparse.steps.push_back(bin - std::exchange(last, bin));
      sparse.counts.push_back(histogram.bins[bin]);
    }
    reply.histograms.push_back(std::move(sparse));
  }
  return reply;
}

bool add_reply(const CountReply& reply, SourceIndex source, Sums& sums) {
  const auto fits = [](const SparseHistogram& sparse, const Histogram& histogram) {
    return sparse.steps.size() == sparse.counts.size() &&
           std::accumulate(sparse.steps.begin(), sparse.steps.end(), uint64_t{0}) <
               histogram.bins.size();
  };
  if (!std::ranges::equal(reply.histograms, sums.histograms, fits)) return false;
  sums.tallies[source] += reply.tallies;
  for (size_t index = 0; index < sums.histograms.size(); ++index) {
    const SparseHistogram& sparse = reply.histograms[index];
    Histogram& histogram = sums.histograms[index];
    histogram.outside += sparse.outside;
    histogram.tallies[source] += sparse.tallies;
    size_t bin = 0;
    for (size_t given = 0; given < sparse.steps.size(); ++given) {
      bin += sparse.steps[given];
      histogram.bins[bin] += sparse.counts[given];
    }
  }
  return true;
}

}  // namespace halvard::recount
