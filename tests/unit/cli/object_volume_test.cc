#include "cli/s3/object_volume.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <thread>

#include "memory_object_store.h"
#include "support/temporary_directory.h"

namespace tidemark::cli {
namespace {

using backup::Precondition;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

absl::StatusOr<ObjectCodec> load_key(const std::string& text) {
  const test::TemporaryDirectory directory;
  std::ofstream(directory.get_path() / "key") << text;
  return ObjectCodec::load_key_file(directory.get_path() / "key");
}

class ObjectVolumeTest : public testing::Test {
 protected:
  std::shared_ptr<backup::Volume> open_volume(ObjectCodec codec = {}) {
    return create_object_directory(store_, {"s3://b", std::move(codec), 10, std::chrono::milliseconds(80)}).volume;
  }

  std::string get_read_error(ObjectCodec codec) {
    return std::string(open_volume(std::move(codec))->read_file("s3://b/a").status().message());
  }

  std::shared_ptr<MemoryObjectStore> store_ = std::make_shared<MemoryObjectStore>();
  ObjectCodec codec_ = load_key(std::string(64, 'a')).value();
};

TEST_F(ObjectVolumeTest, AppendsAndTruncationsAcrossPartsMatchAString) {
  std::mt19937 random(1);
  const auto volume = open_volume(codec_);
  const auto output = volume->create_file("s3://b/a").value();
  std::string expected;
  for (int step = 0; step < 500; ++step) {
    if (random() % 4 == 0) {
      expected.resize(random() % (expected.size() + 1));
      ASSERT_TRUE(output->truncate_file(expected.size()).ok());
    } else {
      std::string bytes(random() % 35, '\0');
      for (char& byte : bytes) byte = static_cast<char>(random());
      expected += bytes;
      ASSERT_TRUE(output->append_bytes(bytes).ok());
    }
    ASSERT_TRUE(output->sync_contents().ok());
    const auto input = volume->open_file("s3://b/a").value();
    ASSERT_EQ(input->get_size().value(), expected.size());
    const size_t offset = random() % (expected.size() + 1);
    const size_t size_bytes = random() % 40;
    ASSERT_EQ(input->read_bytes(offset, size_bytes).value(), expected.substr(offset, size_bytes));
    ASSERT_EQ(input->read_bytes(0, expected.size() + 1).value(), expected);
    ASSERT_EQ(input->read_bytes(expected.size() + 1, 1).value(), "");
  }
}

TEST_F(ObjectVolumeTest, InterruptedFileIsMissingAndLostPartIsNamed) {
  const auto volume = open_volume();
  const auto output = volume->create_file("s3://b/a").value();
  ASSERT_TRUE(output->append_bytes(std::string(25, 'x')).ok());
  EXPECT_TRUE(absl::IsNotFound(volume->open_file("s3://b/a").status()));
  ASSERT_TRUE(output->sync_contents().ok());
  store_->objects.erase("a.0000001");
  EXPECT_EQ(volume->open_file("s3://b/a").value()->read_bytes(0, 25).status(),
            absl::DataLossError("s3://b/a.0000001 is missing"));
}

TEST_F(ObjectVolumeTest, RemovesATreeAndNothingWithItsPrefix) {
  const auto volume = open_volume();
  for (const std::string name : {"a/b/c", "a/d", "ab", "a-/e"})
    ASSERT_TRUE(volume->write_file("s3://b/" + name, "", Precondition::kAbsent).ok());
  EXPECT_THAT(volume->list_names("s3://b").value(), ElementsAre("a", "a-", "ab"));
  ASSERT_TRUE(volume->remove_entry("s3://b/a").ok());
  EXPECT_THAT(volume->list_names("s3://b").value(), ElementsAre("a-", "ab"));
}

TEST_F(ObjectVolumeTest, EncryptedObjectNeedsItsKeyItsNameAndEveryByte) {
  ASSERT_TRUE(open_volume(codec_)->write_file("s3://b/a", "secret", Precondition::kNone).ok());
  const std::string contents = store_->objects["a"];
  EXPECT_THAT(contents, Not(HasSubstr("secret")));
  const ObjectCodec same_key = load_key("\xEF\xBB\xBF" + std::string(64, 'A') + "\r\n").value();
  EXPECT_EQ(open_volume(same_key)->read_file("s3://b/a").value(), "secret");
  EXPECT_THAT(get_read_error({}), HasSubstr("give --encryption-key-file"));
  EXPECT_THAT(get_read_error(load_key(std::string(64, 'b')).value()), HasSubstr("another key"));
  store_->objects["other"] = contents;
  EXPECT_TRUE(absl::IsDataLoss(open_volume(codec_)->read_file("s3://b/other").status()));
  for (size_t index = 0; index < contents.size(); ++index) {
    store_->objects["a"] = contents;
    store_->objects["a"][index] ^= 1;
    EXPECT_THAT(get_read_error(codec_), HasSubstr("s3://b/a is")) << index;
    store_->objects["a"] = contents.substr(0, index);
    EXPECT_THAT(get_read_error(codec_), HasSubstr("s3://b/a is damaged")) << index;
  }
  ASSERT_TRUE(open_volume()->write_file("s3://b/a", "forged", Precondition::kNone).ok());
  EXPECT_THAT(get_read_error(codec_), HasSubstr("is not encrypted"));
}

TEST_F(ObjectVolumeTest, RefusesMalformedKeys) {
  for (const std::string& text : {std::string(), std::string(63, 'a'), std::string(66, 'a'), std::string(64, 'g')})
    EXPECT_THAT(std::string(load_key(text).status().message()), HasSubstr("64 hexadecimal digits"));
}

TEST_F(ObjectVolumeTest, TakesOverAnAbandonedLock) {
  store_->objects["lock"] = "crashed";
  const auto volume = open_volume();
  EXPECT_NE(volume->try_lock_file("s3://b/lock").value(), nullptr);
  EXPECT_NE(store_->objects["lock"], "crashed");
}

TEST_F(ObjectVolumeTest, ChangesNothingAfterLosingItsLock) {
  const auto volume = open_volume();
  auto lock = volume->try_lock_file("s3://b/lock").value();
  ASSERT_TRUE(volume->write_file("s3://b/a", "1", Precondition::kNone).ok());
  ASSERT_TRUE(store_->put_object("lock", "successor", std::nullopt).ok());
  std::this_thread::sleep_for(std::chrono::milliseconds(80));
  EXPECT_TRUE(absl::IsAborted(volume->write_file("s3://b/a", "2", Precondition::kNone)));
  EXPECT_TRUE(absl::IsAborted(volume->remove_entry("s3://b/a")));
  lock.reset();
  EXPECT_EQ(volume->read_file("s3://b/a").value(), "1");
  EXPECT_EQ(store_->objects["lock"], "successor");
}

TEST_F(ObjectVolumeTest, RefusesAServerWithoutConditionalWrites) {
  store_->checks_conditions = false;
  EXPECT_THAT(std::string(open_volume()->try_lock_file("s3://b/lock").status().message()), HasSubstr("If-Match"));
}

}  // namespace
}  // namespace tidemark::cli
