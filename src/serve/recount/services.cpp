#include "serve/recount/services.hpp"

#include "serve/offline/read_service.hpp"
#include "serve/recount/count_service.hpp"

namespace halvard::recount {
namespace {

class Services final : public archive::OfflineService {
 public:
  Services(Env& env, std::shared_ptr<archive::Directory> directory,
           const archive::FindInstrument& find, std::unique_ptr<archive::OfflineService> reducing,
           archive::OffloadIn offload_in)
      : reading_(env, directory, find, std::move(offload_in)),
        counting_(env, std::move(directory), find),
        reducing_(std::move(reducing)) {}

  bool serves(MessageType first) const override {
    return first == offline::SurveyRequest::kType || first == CountRules::kType ||
           reducing_->serves(first);
  }

  void adopt(std::unique_ptr<Link> link, const Message& first) override {
    if (first.type == offline::SurveyRequest::kType) return reading_.adopt(std::move(link), first);
    if (reducing_->serves(first.type)) return reducing_->adopt(std::move(link), first);
    counting_.adopt(std::move(link), first);
  }

  void add_to(Report& report) const override {
    report.metrics["archive_recounted_events_total"] =
        static_cast<double>(counting_.counted_events());
    reducing_->add_to(report);
  }

 private:
  offline::ReadService reading_;
  CountService counting_;
  std::unique_ptr<archive::OfflineService> reducing_;
};

}  // namespace

std::unique_ptr<archive::OfflineService> make_services(
    Env& env, std::shared_ptr<archive::Directory> directory, const archive::FindInstrument& find,
    std::unique_ptr<archive::OfflineService> reducing, archive::OffloadIn offload_in) {
  return std::make_unique<Services>(env, std::move(directory), find, std::move(reducing),
                                    std::move(offload_in));
}

}  // namespace halvard::recount
