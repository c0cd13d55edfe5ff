#include "storage/log/client.hpp"

#include "storage/log/holdings_poll.hpp"
#include "storage/log/reader.hpp"
#include "storage/log/writer.hpp"

namespace halvard::log {
namespace {

class LinkedClient final : public Client {
 public:
  LinkedClient(Env& env, Roster roster) : peers_(env, std::move(roster)) {}

  void prepare_to_write(const std::string& stream) override { peers_.prepare_to_write(stream); }

  std::unique_ptr<Writer> write(const std::string& stream, WriterEvents events) override {
    return make_writer(peers_, stream, std::move(events));
  }

  std::unique_ptr<Reader> read(ReadOptions options,
                               std::function<void(Delivery)> on_entry) override {
    return make_reader(peers_, std::move(options), std::move(on_entry));
  }

  std::shared_ptr<void> survey(const std::string& stream,
                               std::function<void(Offset)> on_bound) override {
    View& known = surveyed_[stream];
    known.chain.stream = stream;
    return make_survey(peers_, known, std::move(on_bound));
  }

 private:
  Peers peers_;
  std::map<std::string, View> surveyed_;
};

}  // namespace

std::unique_ptr<Client> make_client(Env& env, Roster roster) {
  return std::make_unique<LinkedClient>(env, std::move(roster));
}

}  // namespace halvard::log
