#include "ops/supervisor/first_descriptions.hpp"

#include "base/error.hpp"
#include "cluster/access/descriptions.hpp"
#include "model/instrument/spelling.hpp"
#include "ops/supervisor/supervisor_order.hpp"

namespace halvard::cluster {
namespace {

struct FirstDescriptionRequest {
  static constexpr MessageType kType = 0x0621;
  std::string instrument;
  MSGPACK_DEFINE(instrument)
};

struct FirstDescriptionReply {
  static constexpr MessageType kType = 0x0622;
  std::optional<DescriptionFiles> files;
  MSGPACK_DEFINE(files)
};

}  // namespace

void offer_first_descriptions(shell::RealEnv& env, const std::filesystem::path& data) {
  env.answer(FirstDescriptionRequest::kType, [data](const Message& message) {
    const auto request = decode<FirstDescriptionRequest>(message.body);
    FirstDescriptionReply reply;
    try {
      if (request && !check_name(request->instrument))
        reply.files = read_description_files(data, request->instrument);
    } catch (const Error&) {
      reply.files.reset();
    }
    return Packet::of(reply);
  });
}

bool fetch_first_description(Cluster cluster, const std::string& instrument, uint64_t filed,
                             const HostRecords& records) {
  cluster.file.clear();
  cluster.host.clear();
  std::string failure;
  for (const auto& [host, record] : records) {
    if (!record.filed.contains(instrument) || record.filed.at(instrument) != filed) continue;
    try {
      shell::RealEnv env("host", cluster.network());
      const auto reply = ask<FirstDescriptionReply>(env, supervisor_address(host),
                                                    FirstDescriptionRequest{instrument});
      if (!reply.files) throw Error("{} cannot read it", host);
      write_description_files(cluster.data, instrument, *reply.files);
      return true;
    } catch (const Error& error) {
      failure = error.what();
    }
  }
  if (failure.empty()) return false;
  throw Error("no host gave the first description of '{}': {}", instrument, failure);
}

}  // namespace halvard::cluster
