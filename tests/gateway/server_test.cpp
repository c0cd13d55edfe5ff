// Real servers and the real client on loopback, with TLS. The test hands each server its frames.

#include "serve/http/server.hpp"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include <future>

#include "cluster/access/credentials.hpp"
#include "gateway/toy.hpp"
#include "sdk/client/api.hpp"
#include "sdk/client/viewer.hpp"
#include "serve/api/limits.hpp"
#include "shell/rig.hpp"

namespace halvard::gateway {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::ThrowsMessage;

class IdleReader final : public log::Reader {
  void set_paused(bool /*paused*/) override {}
  void set_lazy(bool /*lazy*/) override {}
};

class HandFedGateway final : log::Client, Site {
 public:
  explicit HandFedGateway(shell::RealEnv& env, const std::string& host = "127.0.0.1")
      : env_(env),
        host_(host),
        port_(tcp::acceptor(env.io(), {boost::asio::ip::make_address(host), 0})
                  .local_endpoint()
                  .port()),
        live_(env, *this, toy(), std::bind_front(&HandFedGateway::paint, this),
              [](const auto& /*done*/) { return nullptr; }),
        sockets_(make_viewer_sockets(env, *this, live_)),
        server_(make_server(env, {.host = host, .port = port_}, true, SiteCheck({url()}), *this)) {}

  std::string url() const { return fmt::format("https://{}:{}", host_, port_); }
  size_t viewers() const { return traffic.viewers; }
  size_t connections() const { return traffic.connections; }
  uint16_t port() const { return port_; }
  size_t subscriptions() const { return subscriptions_; }

  /// Until this is called, the gateway says that its bins are behind.
  void catch_up(uint64_t seq) {
    live_.set_status(
        {.seq = seq, .settings = std::make_shared<Settings>(toy().settings), .runs_seq = seq});
  }

  /// The gateway takes the stream to have ended before its first fresh frame.
  void feed(uint64_t first, uint64_t last, bool fresh = true) {
    if (fresh) {
      for (const auto& survey : std::exchange(surveys_, {})) {
        if (const auto on_bound = survey.lock()) (*on_bound)(Offset{});
      }
    }
    for (uint64_t seq = first; seq <= last; ++seq) {
      on_entry_({.offset = {seq - 1}, .head = encode(frame_commit(seq, seq, true))});
    }
  }

  bool refusing = false;
  /// Each request for `/endless` holds it.
  Work work = std::make_shared<bool>();

 private:
  std::shared_ptr<void> paint(const Question& question, std::function<void(Answer)> done) {
    if (question.known_version == 1 + question.seq) return std::make_shared<bool>();
    const std::string text = fmt::format(R"(....{{"seq":{},"by":"{}"}})", question.seq, url());
    const Answer answer{
        .body = Bytes::copy_of(text), .seq = question.seq, .version = 1 + question.seq};
    return std::make_shared<Pending>(
        env_.after(0s, [answer, done = std::move(done)] { done(answer); }));
  }

  std::unique_ptr<log::Writer> write(const std::string& /*stream*/,
                                     log::WriterEvents /*events*/) override {
    return nullptr;
  }
  std::unique_ptr<log::Reader> read(log::ReadOptions options,
                                    std::function<void(log::Delivery)> on_entry) override {
    if (std::holds_alternative<Offset>(options.from)) {
      // It has no frames but those that it was fed.
      options.on_gone("lost");
      return std::make_unique<IdleReader>();
    }
    if (options.stream == toy().frame_stream()) on_entry_ = std::move(on_entry);
    return nullptr;
  }

  std::shared_ptr<void> survey(const std::string& /*stream*/,
                               std::function<void(Offset)> on_bound) override {
    const auto survey = std::make_shared<std::function<void(Offset)>>(std::move(on_bound));
    surveys_.push_back(survey);
    return survey;
  }

  Work handle(const Request& request, Respond respond) override {
    require(Right::kWatch, request.caller, toy());
    if (request.path.back() == "endless") return work;
    if (request.path.back() == "large") {
      respond({.body = Rope(900, Bytes(std::vector<uint8_t>(1 << 20)))});
      return nullptr;
    }
    respond(json_response(request.path));
    return nullptr;
  }
  std::function<void(std::shared_ptr<Upgrade>)> admitter_for(const Request& /*request*/) override {
    if (refusing) throw Refusal(Status::kUnavailable, "away");
    ++subscriptions_;
    return [this](const std::shared_ptr<Upgrade>& upgrade) { sockets_->admit(*upgrade); };
  }
  bool is_valid(const std::string& token) override { return token == "secret"; }
  Scope require(Right /*right*/, const Caller& caller, const Instrument& /*instrument*/) override {
    if (!is_valid(caller.token)) throw Refusal(Status::kUnauthorised, "wrong token");
    return Scope::everything();
  }

  shell::RealEnv& env_;
  std::string host_;
  uint16_t port_;
  size_t subscriptions_ = 0;
  std::function<void(log::Delivery)> on_entry_;
  std::vector<std::weak_ptr<std::function<void(Offset)>>> surveys_;
  LiveState live_;
  std::unique_ptr<ViewerSockets> sockets_;
  std::unique_ptr<Server> server_;
};

/// With a certificate for the host 127.0.0.1.
shell::Network as_host(const shell::Rig& rig) {
  cluster::issue_credentials(rig.directory, {"127.0.0.1"});
  shell::Network network = rig.network;
  network.credentials = cluster::load_credentials(rig.directory, "127.0.0.1");
  return network;
}

class ServerTest : public testing::Test {
 protected:
  void await(const std::function<bool()>& done) { ASSERT_TRUE(shell::run_all({&env_}, done)); }

  std::string fetch(const client::Access& access) {
    auto answer = std::async([&access] { return client::Api(access, "toy", 1s).fetch("/a%20b"); });
    await([&answer] { return answer.wait_for(0s) == std::future_status::ready; });
    return answer.get();
  }

  using TlsStream = boost::asio::ssl::stream<tcp::socket>;

  template <class Call>
  auto while_serving(Call call) {
    auto result = std::async(std::launch::async, call);
    await([&result] { return result.wait_for(0s) == std::future_status::ready; });
    return result.get();
  }

  std::unique_ptr<TlsStream> request(std::string_view path) {
    auto stream = std::make_unique<TlsStream>(callers_, trusting_);
    stream->next_layer().connect({boost::asio::ip::make_address("127.0.0.1"), first_.port()});
    while_serving([&stream] { stream->handshake(TlsStream::client); });
    const std::string head =
        fmt::format("GET {} HTTP/1.1\r\nHost: 127.0.0.1:{}\r\nAuthorization: Bearer secret\r\n\r\n",
                    path, first_.port());
    boost::asio::write(*stream, boost::asio::buffer(head));
    return stream;
  }

  std::string status_of(TlsStream& stream) {
    std::string line = "HTTP/1.1 ...";
    while_serving([&] { boost::asio::read(stream, boost::asio::buffer(line)); });
    return line.substr(line.size() - 3);
  }

  std::unique_ptr<client::Viewer> watch(std::vector<std::string> views = {},
                                        std::optional<uint64_t> after = {}) {
    return client::make_viewer(
        env_.io(),
        {.access = access_, .instrument = "toy", .after = after, .views = std::move(views)},
        {.on_frame = [this](uint64_t seq, std::string_view /*json*/) { frames_.push_back(seq); },
         .on_picture = [this](uint32_t /*view*/, uint64_t /*seq*/,
                              std::string_view picture) { picture_ = picture; },
         .on_error = [this](const std::string& cause,
                            bool fatal) { fatal_ += fatal ? cause : ""; }});
  }

  boost::asio::io_context callers_;
  boost::asio::ssl::context trusting_{boost::asio::ssl::context::tls_client};
  shell::Rig rig_{true};
  shell::RealEnv env_{"server", as_host(rig_)};
  HandFedGateway first_{env_};
  HandFedGateway second_{env_};
  client::Access access_{
      {first_.url(), second_.url()}, "secret", rig_.network.credentials.authority};
  std::vector<uint64_t> frames_;
  std::string picture_;
  std::string fatal_;
};

TEST_F(ServerTest, SpeaksOnlyHttpsAndIsTrustedOnlyThroughItsAuthority) {
  EXPECT_EQ(fetch(access_), R"(["api","instruments","toy","a b"])");
  client::Access stranger = access_;
  stranger.authority = shell::Rig(true).network.credentials.authority;
  EXPECT_THAT([&] { fetch(stranger); }, ThrowsMessage<Error>(HasSubstr("certificate is not")));
  // A server at an address that is not in its certificate.
  const HandFedGateway misnamed(env_, "127.0.0.2");
  const client::Access elsewhere{{misnamed.url()}, "secret", access_.authority};
  EXPECT_THAT([&] { fetch(elsewhere); }, ThrowsMessage<Error>(HasSubstr("address mismatch")));
  const client::Access plain{{"http" + first_.url().substr(5)}, "secret"};
  EXPECT_THAT([&] { fetch(plain); }, ThrowsMessage<Error>(HasSubstr("no gateway answers")));
}

TEST_F(ServerTest, AConnectionThatWasGivenUpInTheQueueGetsNoHandshake) {
  boost::asio::io_context io;
  boost::asio::ssl::context context(boost::asio::ssl::context::tls_client);
  boost::asio::ssl::stream<tcp::socket> stream(io, context);
  tcp::socket& socket = stream.next_layer();
  socket.connect({boost::asio::ip::make_address("127.0.0.1"), first_.port()});
  stream.async_handshake(boost::asio::ssl::stream_base::client, [](const auto& /*error*/) {});
  io.poll();
  socket.shutdown(tcp::socket::shutdown_send);
  // A later connection is accepted later.
  fetch(access_);
  EXPECT_EQ(socket.available(), 0);
}

TEST_F(ServerTest, UnreadAnswersOfAnyKindAreLimitedAndSmallOnesStillPass) {
  auto one = request("/large");
  EXPECT_EQ(status_of(*one), "200");
  const auto two = request("/large");
  EXPECT_EQ(status_of(*two), "200");
  EXPECT_EQ(status_of(*request("/large")), "503");
  EXPECT_EQ(status_of(*request("/small")), "200");
  one.reset();
  await([this] { return first_.connections() == 1; });
  EXPECT_EQ(status_of(*request("/large")), "200");
}

TEST_F(ServerTest, WorkEndsThoughItsCallerSentMoreBeforeItLeft) {
  auto stream = request("/endless");
  await([this] { return first_.work.use_count() == 2; });
  boost::asio::write(*stream, boost::asio::buffer("GET"));
  // By its answer, the server has seen those bytes come.
  EXPECT_EQ(status_of(*request("/small")), "200");
  stream.reset();
  await([this] { return first_.work.use_count() == 1; });
}

TEST(MemoryRoom, GreedyHoldersLeaveRoomForTheNext) {
  MemoryRoom room;
  auto first = room.take("ana", kMaxBodiesBytes / 2);
  EXPECT_THROW(room.take("ana", kUncountedBytes + 1), Refusal);
  EXPECT_THROW(room.take("bob", kMaxBodiesBytes / 2), Refusal);
  EXPECT_TRUE(room.take("bob", kMaxBodiesBytes / 4));
  first.reset();
  EXPECT_TRUE(room.take("bob", kMaxBodiesBytes / 2));
}

TEST_F(ServerTest, AViewerWithAWrongTokenGivesUp) {
  access_.token = "guess";
  first_.feed(1, 3);
  const auto viewer = watch();
  await([this] { return !fatal_.empty(); });
  EXPECT_EQ(fatal_, "wrong token");
  EXPECT_THAT(frames_, testing::IsEmpty());
}

TEST_F(ServerTest, AViewerIsToldIfItsNextFrameIsLost) {
  first_.feed(5, 6);
  second_.feed(5, 6);
  const auto viewer = watch({}, 2);
  await([this] { return !fatal_.empty(); });
  EXPECT_EQ(fatal_, "lost");
  EXPECT_THAT(frames_, testing::IsEmpty());
}

TEST_F(ServerTest, AViewerLeavesNoGapWhenItsGatewaysStartAtDifferentFrames) {
  first_.feed(1, 2);
  const auto viewer = watch({R"({"histogram": "image"})"});
  await([this] { return !picture_.empty() && second_.subscriptions() > 0; });
  // The second gateway's first live frame is 6, and the first gateway never gets past 2.
  second_.feed(1, 5, false);
  second_.feed(6, 8);
  await([this] { return frames_.size() >= 6; });
  first_.feed(3, 9);
  await([this] { return frames_.size() >= 7; });
  EXPECT_THAT(frames_, testing::ElementsAre(3, 4, 5, 6, 7, 8, 9));
}

TEST_F(ServerTest, PicturesMoveToTheGatewayThatKeepsUp) {
  first_.feed(1, 1);
  second_.feed(1, 1);
  const auto viewer = watch({R"({"histogram": "image"})"});
  await([this] { return !picture_.empty(); });
  EXPECT_THAT(picture_, HasSubstr(first_.url()));
  second_.feed(2, 2);
  await([this] { return picture_.find(R"("seq":2)") != std::string::npos; });
  EXPECT_THAT(picture_, HasSubstr(second_.url()));
}

TEST_F(ServerTest, PicturesLeaveAGatewayThatHasTheFramesButNotTheirBins) {
  first_.feed(1, 1);
  second_.feed(1, 1);
  const auto viewer = watch({R"({"histogram": "image"})"});
  await([this] { return !picture_.empty(); });
  EXPECT_THAT(picture_, HasSubstr(first_.url()));
  second_.catch_up(1);
  await([this] { return picture_.find(second_.url()) != std::string::npos; });
}

TEST_F(ServerTest, AViewerFollowsAThirdGatewayOnlyWhileOneOfItsFirstTwoIsAway) {
  HandFedGateway third(env_);
  access_.urls.push_back(third.url());
  for (HandFedGateway* gateway : {&first_, &second_, &third}) {
    gateway->feed(1, 1);
    gateway->catch_up(1);
  }
  first_.refusing = true;
  const auto viewer = watch({R"({"histogram": "image"})"}, 0);
  await([&] { return !picture_.empty() && third.viewers() == 1; });
  third.feed(2, 3);
  await([&] { return frames_.size() == 3 && picture_.find(third.url()) != std::string::npos; });
  first_.refusing = false;
  for (HandFedGateway* gateway : {&first_, &second_}) gateway->feed(2, 4);
  await([&] { return third.viewers() == 0 && picture_.find(R"("seq":4)") != std::string::npos; });
  EXPECT_THAT(frames_, testing::ElementsAre(1, 2, 3, 4));
}

TEST(Pacer, HoldsCostlyRequestsToAThirdOfTheTimeAndCheapOnesNotAtAll) {
  Pacer pacer;
  const Instant start(100s);
  Instant now = start;
  for (int request = 0; request < 1000; ++request) {
    now += 2ms;
    const Duration rest = pacer.charge(now - 2ms, now);
    EXPECT_EQ(pacer.charge(now - 20us, now), 0s);
    now += rest;
  }
  EXPECT_NEAR(to_seconds(now - start), 6, 0.05);
}

}  // namespace
}  // namespace halvard::gateway
