#include "pipeline/windows/timing_records.hpp"

#include "storage/log/record_reader.hpp"

namespace halvard {

/// The members that share one subscription. It lasts as long as any of them.
struct TimingRecords::Party : std::enable_shared_from_this<Party> {
  /// A member may leave or be destroyed when it is called, and so may any other.
  template <class Call>
  void call_each(const Call& call) {
    for (Member* member : std::vector(members)) {
      if (std::ranges::count(members, member) > 0) call(*member);
    }
  }

  std::vector<Member*> members;
  /// Known once a record has come.
  std::optional<Offset> next;
  /// While this is not 0, it joins no other party, and none joins it.
  uint64_t records_alone = 0;
  std::unique_ptr<log::Reader> reader;
};

class TimingRecords::Member final : public log::Reader {
 public:
  Member(TimingRecords& all, log::Client& log, log::ReadOptions options, OnRecord on_record)
      : all_(all), log_(log), options_(std::move(options)), on_record_(std::move(on_record)) {
    start_party();
  }
  ~Member() override { std::erase(party_->members, this); }
  Member(const Member&) = delete;
  Member& operator=(const Member&) = delete;

  void set_paused(bool paused) override {
    if (paused && party_->members.size() > 1) start_party();
    if (paused) party_->records_alone = kRecordsToRejoin;
    party_->reader->set_paused(paused);
  }
  void set_lazy(bool /*lazy*/) override {}

 private:
  void join(std::shared_ptr<Party> party) {
    if (party_) std::erase(party_->members, this);
    party_ = std::move(party);
    party_->members.push_back(this);
  }

  void start_party() {
    join(std::make_shared<Party>());
    all_.parties_.remove_if(std::mem_fn(&std::weak_ptr<Party>::expired));
    all_.parties_.push_back(party_);
    log::ReadOptions options = options_;
    options.on_gone = [&party = *party_](const std::string& sentence) {
      party.shared_from_this()->call_each(
          [&](const Member& member) { std::function(member.options_.on_gone)(sentence); });
    };
    party_->reader = read_records(log_, std::move(options),
                                  [&all = all_, &party = *party_](
                                      Offset offset, const Record& record, const auto& /*parts*/) {
                                    deliver(all, party.shared_from_this(), offset, record);
                                  });
  }

  static void deliver(const TimingRecords& all, const std::shared_ptr<Party>& party, Offset offset,
                      const Record& record) {
    party->next = offset + 1;
    party->records_alone -= std::min<uint64_t>(party->records_alone, 1);
    party->call_each([&](Member& member) {
      member.options_.from = offset + 1;
      std::function(member.on_record_)(offset, record);
    });
    if (party->records_alone > 0) return;
    for (const std::weak_ptr<Party>& held : all.parties_) {
      const std::shared_ptr<Party> other = held.lock();
      if (other && other != party && other->next == party->next && other->records_alone == 0) {
        return party->call_each([&](Member& member) { member.join(other); });
      }
    }
  }

  TimingRecords& all_;
  log::Client& log_;
  /// Its `from` follows the reader along.
  log::ReadOptions options_;
  OnRecord on_record_;
  std::shared_ptr<Party> party_;
};

std::unique_ptr<log::Reader> TimingRecords::read(log::Client& log, log::ReadOptions options,
                                                 OnRecord on_record) {
  return std::make_unique<Member>(*this, log, std::move(options), std::move(on_record));
}

}  // namespace halvard
