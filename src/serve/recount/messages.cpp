#include "serve/recount/messages.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace halvard::recount {

CountReply reply_with(const Sums& sums, SourceIndex source) {
  CountReply reply{.tallies = sums.tallies.at(source)};
  for (const Histogram& histogram : sums.histograms) {
    std::vector<uint32_t> numbers;
    std::vector<int32_t> counts;
    for (size_t bin = 0; bin < histogram.bins.size(); ++bin) {
      if (histogram.bins[bin] == 0) continue;
      if (histogram.bins[bin] > INT32_MAX) throw Error("its counts do not fit a message");
      numbers.push_back(static_cast<uint32_t>(histogram.first + bin));
      counts.push_back(static_cast<int32_t>(histogram.bins[bin]));
    }
    reply.histograms.push_back(
        {events::pack(numbers, counts), histogram.outside, histogram.tallies[source]});
  }
  return reply;
}

bool add_reply(const CountReply& reply, SourceIndex source, Sums& sums) {
  const size_t histograms = sums.histograms.size();
  if (reply.histograms.size() != histograms) return false;
  std::vector<std::vector<uint32_t>> numbers(histograms);
  std::vector<std::vector<int32_t>> counts(histograms);
  for (size_t index = 0; index < histograms; ++index) {
    const auto fits = [&](uint32_t bin) { return bin < sums.histograms[index].bins.size(); };
    if (!events::unpack(reply.histograms[index].bins.span(), numbers[index], counts[index]) ||
        !std::ranges::all_of(numbers[index], fits)) {
      return false;
    }
  }
  sums.tallies[source] += reply.tallies;
  for (size_t index = 0; index < sums.histograms.size(); ++index) {
    const SparseHistogram& sparse = reply.histograms[index];
    Histogram& histogram = sums.histograms[index];
    histogram.outside += sparse.outside;
    histogram.tallies[source] += sparse.tallies;
    for (size_t given = 0; given < numbers[index].size(); ++given) {
      histogram.bins[numbers[index][given]] += static_cast<uint32_t>(counts[index][given]);
    }
  }
  return true;
}

}  // namespace halvard::recount
