#include "pipeline/reduction/workshop.hpp"

#include "model/instrument/histogram.hpp"
#include "model/instrument/pixels.hpp"

namespace halvard::reduction {
namespace {

/// While one is folded, the records of the next are read.
constexpr uint32_t kJobsForEachThread = 2;
/// Fewer threads are used if their tables and counts could take more than this.
constexpr uint64_t kMaxFolderBytes = uint64_t{2} << 30;
constexpr uint64_t kBytesForEachPixel = 80;
constexpr uint64_t kBytesForEachBin = 16;

}  // namespace

Workshop::Workshop(Host& host, const Instrument& instrument, ReductionOrder order,
                   std::unique_ptr<Link> link, const std::function<void()>& on_close)
    : host_(host),
      instrument_(std::make_shared<const Instrument>(instrument)),
      order_(std::move(order)),
      link_(std::move(link)),
      settings_(host.env, *host.log, *instrument_, order_,
                [this] {
                  for (auto& [id, job] : jobs_) job.wake();
                }),
      means_{host, *instrument_, settings_, std::bind_front(&Workshop::fold, this)} {
  const uint64_t bytes = 1 + kBytesForEachPixel * pixel_count(instrument) +
                         kBytesForEachBin * shape_of(instrument, order_.histogram).size();
  folders_.resize(std::clamp<size_t>(kMaxFolderBytes / bytes, 1, host.threads.count));
  for (auto& folder : folders_) folder = std::make_shared<ThreadFolder>(instrument_, host.archive);
  link_->on_close = [on_close](const std::string& /*reason*/) { on_close(); };
  link_->on_message = [this, on_close](const Message& message) {
    bool valid = false;
    if (!dispatch(message, [&](Job job) { valid = take(std::move(job)); }) || !valid) on_close();
  };
  link_->send(Capacity{static_cast<uint32_t>(folders_.size()) * kJobsForEachThread});
}

bool Workshop::take(Job job) {
  if (job.source >= instrument_->sources.size() || job.stripe >= job.stripes ||
      job.windows.empty() || jobs_.size() >= folders_.size() * kJobsForEachThread) {
    return false;
  }
  const auto done = [this](const JobReply& reply) {
    link_->send(reply);
    jobs_.erase(reply.id);
  };
  const uint64_t id = job.id;
  return jobs_.try_emplace(id, means_, std::move(job), done).second;
}

Pending Workshop::fold(std::shared_ptr<Load> load, std::function<void()> done) {
  const auto freest =
      std::ranges::min_element(folders_, {}, [](const auto& one) { return one.use_count(); });
  return host_.threads.run(
      freest - folders_.begin(),
      [folder = *freest, load = std::move(load)] { folder->fold(*load); }, std::move(done));
}

}  // namespace halvard::reduction
