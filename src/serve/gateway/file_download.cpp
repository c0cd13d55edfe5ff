#include "serve/gateway/file_download.hpp"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "model/instrument/names.hpp"
#include "pipeline/exports/messages.hpp"

namespace halvard::gateway {
namespace {

constexpr Duration kFilePartPatience = 3s;

class FileDownload {
 public:
  FileDownload(Env& env, const Instrument& instrument, const Ask& ask, RunId run,
               uint32_t supplement, Respond respond)
      : env_(env),
        instrument_(instrument),
        run_(run),
        supplement_(supplement),
        respond_(std::move(respond)) {
    XXH3_64bits_reset(hash_.get());
    asking_ = ask({.run = run}, [this](const Answer& answer) { begin(answer); });
  }

 private:
  void begin(const Answer& answer) {
    if (answer.status != Status::kOk) return fail(answer.status, std::string(answer.body.text()));
    Json file = Json::parse(answer.body.text())["file"];
    if (!file.contains("path")) {
      std::string cause = "a file is written once a run is over, if its instrument has 'export'";
      if (file.contains("error")) cause = file["error"];
      return fail(Status::kNotFound, fmt::format("run {} has no file: {}", run_, cause));
    }
    if (supplement_ > file["supplements"].size()) {
      return fail(Status::kNotFound, fmt::format("run {} has no supplement {}", run_, supplement_));
    }
    if (supplement_ > 0) file = Json(file["supplements"][supplement_ - 1]);
    wanted_ = {file["path"], file["bytes"]};
    checksum_ = file["xxh3"];
    ask_for_part();
  }

  void ask_for_part() {
    if (!link_) {
      // An exporter runs beside each root, and the last usually writes the files.
      const uint32_t count = instrument_.processes.roots;
      const std::string name = process_name("exporter", count - 1 - turn_++ % count);
      link_ = env_.dial(address_in(instrument_.name, name));
      link_->on_close = [this, name](const std::string& reason) { move_on(name + ": " + reason); };
      link_->on_message = [this](const Message& message) {
        std::ignore = dispatch(message, [this](const exports::FilePart& part) { take(part); });
      };
    }
    link_->send(wanted_);
    waiting_ =
        env_.after(kFilePartPatience, [this] { try_another("an exporter does not answer"); });
  }

  void move_on(const std::string& cause) {
    waiting_.waiting() ? try_another(cause) : link_.reset();
  }

  void try_another(const std::string& cause) {
    waiting_.cancel();
    causes_.push_back(cause);
    link_.reset();
    if (causes_.size() < instrument_.processes.roots) return ask_for_part();
    fail(refusals_ == causes_.size() ? Status::kGone : Status::kUnavailable,
         fmt::format("no exporter gives the file of run {}: {}", run_, fmt::join(causes_, "; ")));
  }

  void take(const exports::FilePart& part) {
    if (part.content.empty()) {
      ++refusals_;
      return try_another(part.error);
    }
    waiting_.cancel();
    causes_.clear();
    refusals_ = 0;
    XXH3_64bits_update(hash_.get(), part.content.data(), part.content.size());
    wanted_.from += part.content.size();
    if (wanted_.from >= wanted_.bytes &&
        fmt::format("{:016x}", XXH3_64bits_digest(hash_.get())) != checksum_) {
      return fail(Status::kGone, fmt::format("{} has changed since it was written", wanted_.path));
    }
    if (!respond_) return std::exchange(give_, {})(part.content);
    // The instrument's name has passed `check_name`, and the file's may be any text.
    const std::string name =
        fmt::format("{}_{}{}.nxs", instrument_.name, run_,
                    supplement_ > 0 ? fmt::format(".late.{}", supplement_) : "");
    std::exchange(respond_, {})(
        {.content_type = "application/x-hdf5",
         .body = {part.content},
         .headers = {{"Content-Disposition", fmt::format(R"(attachment; filename="{}")", name)}},
         .more_bytes = wanted_.bytes - wanted_.from,
         .more = [this](std::function<void(Bytes)> give) {
           give_ = std::move(give);
           ask_for_part();
         }});
  }

  /// It may destroy the download.
  void fail(Status status, const std::string& cause) {
    if (respond_) return std::exchange(respond_, {})(error_response(status, cause));
    spdlog::warn("a download was broken off: {}", cause);
    std::exchange(give_, {})({});
  }

  Env& env_;
  const Instrument& instrument_;
  RunId run_;
  uint32_t supplement_;
  /// Empty once the response has begun. Each further part then goes to `give_`.
  Respond respond_;
  std::function<void(Bytes)> give_;
  Work asking_;
  exports::FileRequest wanted_;
  std::string checksum_;
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash_{XXH3_createState(),
                                                                 XXH3_freeState};
  std::unique_ptr<Link> link_;
  uint32_t turn_ = 0;
  /// Of the exporters that have failed to give the next part, and how many of them said so.
  std::vector<std::string> causes_;
  size_t refusals_ = 0;
  Pending waiting_;
};

}  // namespace

Work download_run_file(Env& env, const Instrument& instrument, const Ask& ask,
                       const Request& request, Respond respond) {
  const auto run = parse_number<RunId>(request.path.back());
  if (!run) throw Refusal(Status::kNotFound, "there is no run '{:.200}'", request.path.back());
  const Json query = query_as_json(request, {});
  const auto supplement = Fields(query, "the query", {"supplement"}).get<uint32_t>("supplement", 0);
  return std::make_shared<FileDownload>(env, instrument, ask, *run, supplement, std::move(respond));
}

}  // namespace halvard::gateway
