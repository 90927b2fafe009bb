//! The allocator that gives a thread its freed blocks back.

#![expect(unsafe_code, reason = "an allocator is called directly")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::collections::HashMap;
use std::sync::Mutex;
use std::{slice, thread};

use inforce_index::{Recycling, recycle_on_this_thread};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// Knows each block that it has given out, and takes it back only with the same layout.
#[derive(Default)]
struct Strict(Mutex<HashMap<usize, Layout>>);

// SAFETY: each call goes unchanged to the system's allocator.
unsafe impl GlobalAlloc for Strict {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller has made the same promises.
        let block = unsafe { System.alloc(layout) };
        self.0.lock().unwrap().insert(block.addr(), layout);
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        assert_eq!(self.0.lock().unwrap().remove(&block.addr()), Some(layout));
        // SAFETY: the caller has made the same promises.
        unsafe { System.dealloc(block, layout) }
    }
}

/// Allocates, resizes and frees at random. Returns the bytes that the thread keeps once all is freed.
fn churn(allocator: &Recycling<Strict>) -> usize {
    let mut random = StdRng::seed_from_u64(0);
    let mut live = Vec::<(*mut u8, Layout, u8)>::new();
    for step in 0..50_000 {
        let size = 1 + (random.random_range(0..4_096) >> random.random_range(0..8));
        let fill = random.random();
        // SAFETY: no size is zero, and each block is used within the layout that it was last given.
        unsafe {
            let (block, layout) = if step % 2 == 0 {
                let layout = Layout::from_size_align(size, 1 << random.random_range(0..7)).unwrap();
                let is_zeroed = random.random_ratio(1, 4);
                let make = if is_zeroed { Recycling::alloc_zeroed } else { Recycling::alloc };
                let block = make(allocator, layout);
                assert!(!is_zeroed || slice::from_raw_parts(block, size).iter().all(|&it| it == 0));
                (block, layout)
            } else {
                let (block, old, fill) = live.swap_remove(random.random_range(0..live.len()));
                let is_whole = |at, bytes| slice::from_raw_parts(at, bytes) == vec![fill; bytes];
                assert!(is_whole(block.cast_const(), old.size()));
                if random.random_ratio(9, 10) {
                    allocator.dealloc(block, old);
                    continue;
                }
                let block = allocator.realloc(block, old, size);
                assert!(is_whole(block.cast_const(), size.min(old.size())));
                (block, Layout::from_size_align(size, old.align()).unwrap())
            };
            assert!(block.addr().is_multiple_of(layout.align()));
            assert!(allocator.0.0.lock().unwrap()[&block.addr()].size() >= size);
            block.write_bytes(fill, size);
            live.push((block, layout, fill));
        }
    }
    // SAFETY: each has this layout.
    live.into_iter().for_each(|(block, layout, _)| unsafe { allocator.dealloc(block, layout) });
    allocator.0.0.lock().unwrap().values().map(Layout::size).sum()
}

#[test]
fn blocks_stay_whole_and_apart_and_only_a_thread_that_asks_keeps_a_few() {
    let on_a_thread = thread::spawn(|| {
        let allocator = Recycling(Strict::default());
        assert_eq!(churn(&allocator), 0);
        recycle_on_this_thread();
        let kept = churn(&allocator);
        assert!((100_000..1_100_000).contains(&kept), "{kept}");
    });
    on_a_thread.join().unwrap();
}
