#include "base/object_cache.h"

#include <gtest/gtest.h>

#include <new>

namespace tidemark {
namespace {

TEST(ObjectCacheTest, AcceptsNoObjectWithoutStorage) {
  ObjectCache cache;
  { const ObjectCache::Storage storage(cache); }
  int object = 0;
  EXPECT_FALSE(cache.try_add_object(&object, sizeof(object)));
  EXPECT_EQ(cache.take_object(sizeof(object)), nullptr);
}

TEST(ObjectCacheTest, ReusesAnObjectOnlyForTheSameRoundedSize) {
  ObjectCache cache;
  const ObjectCache::Storage storage(cache);
  int object = 0;
  for (size_t freed_bytes = 1; freed_bytes <= ObjectCache::kMaxObjectBytes; ++freed_bytes) {
    const size_t rounded_bytes = ObjectCache::round_up_size(freed_bytes);
    ASSERT_TRUE(cache.try_add_object(&object, freed_bytes));
    ASSERT_EQ(cache.take_object(rounded_bytes + 1), nullptr) << freed_bytes;
    ASSERT_EQ(cache.take_object(rounded_bytes > 8 ? rounded_bytes / 2 : 0), nullptr) << freed_bytes;
    ASSERT_EQ(cache.take_object(rounded_bytes), &object) << freed_bytes;
  }
  EXPECT_FALSE(cache.try_add_object(&object, 0));
  EXPECT_FALSE(cache.try_add_object(&object, ObjectCache::kMaxObjectBytes + 1));
}

TEST(ObjectCacheTest, HoldsAtMostThreeMebibytes) {
  ObjectCache cache;
  const ObjectCache::Storage storage(cache);
  size_t held_bytes = 0;
  for (size_t size_bytes = 1; size_bytes <= ObjectCache::kMaxObjectBytes; ++size_bytes) {
    void* object = operator new(size_bytes);
    for (; cache.try_add_object(object, size_bytes); object = operator new(size_bytes))
      held_bytes += ObjectCache::round_up_size(size_bytes);
    operator delete(object);
  }
  EXPECT_GT(held_bytes, size_t{1} << 20);
  EXPECT_LE(held_bytes, size_t{3} << 20);
}

}  // namespace
}  // namespace tidemark
