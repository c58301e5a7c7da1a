//! A read-only file mapping whose reads survive truncation and I/O errors.
//!
//! The kernel reports both with `SIGBUS`. If the fault is inside [`Mapping::copy_bytes`], the handler replaces the page
//! with zeros, which the caller's checksum then rejects. No reference into the mapping leaves this module.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{Ordering, compiler_fence};
use std::sync::{Once, OnceLock};
use std::{io, mem, ptr};

use memmap2::{MmapOptions, MmapRaw, UncheckedAdvice};

use crate::prefetch::prefetch_bytes;

const UNMAP_STEP_BYTES: usize = 16 << 20;

struct HandlerContext {
    previous_action: libc::sigaction,
    page_bytes: usize,
}

static HANDLER_CONTEXT: OnceLock<HandlerContext> = OnceLock::new();

thread_local! {
    /// The start and end address of the mapping that this thread is copying from.
    static GUARDED_ADDRESSES: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

extern "C" fn handle_bus_error(signal: c_int, information: *mut libc::siginfo_t, _context: *mut c_void) {
    let Some(HandlerContext { previous_action, page_bytes }) = HANDLER_CONTEXT.get() else { return };
    let (start, end) = GUARDED_ADDRESSES.get();
    // SAFETY: the kernel passes a valid `information`. The replaced page belongs to a mapping that this thread borrows.
    unsafe {
        let address = (*information).si_addr();
        let page = address.map_addr(|address| address - address % page_bytes);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
        if !(start..end).contains(&address.addr())
            || libc::mmap(page, *page_bytes, libc::PROT_READ, flags, -1, 0) != page
        {
            libc::sigaction(signal, previous_action, ptr::null_mut());
            libc::raise(signal);
        }
    }
}

fn install_handler() {
    // SAFETY: all-zero bytes are a valid `sigaction`, and the handler only makes system calls.
    unsafe {
        let (mut action, mut previous_action): (libc::sigaction, libc::sigaction) = mem::zeroed();
        libc::sigaction(libc::SIGBUS, ptr::null(), &raw mut previous_action);
        let page_bytes = libc::sysconf(libc::_SC_PAGESIZE) as usize;
        HANDLER_CONTEXT.get_or_init(|| HandlerContext { previous_action, page_bytes });
        action.sa_sigaction = handle_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &raw const action, ptr::null_mut());
    }
}

pub struct Mapping(MmapRaw);

impl Mapping {
    pub fn new(file: &File) -> io::Result<Self> {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(install_handler);
        MmapOptions::new().map_raw_read_only(file).map(Self)
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len()
    }

    /// Fills `output` from `offset` on. The bytes are unverified: the file can change at any time.
    #[inline]
    pub fn copy_bytes(&self, offset: usize, output: &mut [u8]) {
        // SAFETY: `output` is valid for writes of its length.
        unsafe { self.copy_to_pointer(offset, output.as_mut_ptr(), output.len()) };
    }

    /// Like [`Self::copy_bytes`], onto the end of `output`.
    pub fn append_range(&self, range: Range<usize>, output: &mut Vec<u8>) {
        output.reserve(range.len());
        // SAFETY: the spare capacity holds the range, and the copy initializes it.
        unsafe {
            self.copy_to_pointer(range.start, output.spare_capacity_mut().as_mut_ptr().cast(), range.len());
            output.set_len(output.len() + range.len());
        }
    }

    /// # Safety
    ///
    /// `output` must be valid for writes of `byte_count` bytes.
    #[inline]
    unsafe fn copy_to_pointer(&self, offset: usize, output: *mut u8, byte_count: usize) {
        let (start, length) = (self.0.as_ptr(), self.0.len());
        assert!(offset <= length && byte_count <= length - offset, "offset {offset} is outside the mapping");
        GUARDED_ADDRESSES.set((start.addr(), start.addr() + length));
        compiler_fence(Ordering::SeqCst);
        // SAFETY: the range is inside the mapping, and any byte values are valid.
        unsafe { ptr::copy_nonoverlapping(start.add(offset), output, byte_count) };
        compiler_fence(Ordering::SeqCst);
        GUARDED_ADDRESSES.set((0, 0));
    }

    pub fn copy_range(&self, range: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append_range(range, &mut bytes);
        bytes
    }

    /// Maps `file` at the same addresses, which discards the pages of zeros that failed reads left.
    pub(crate) fn replace_file(&self, file: &File) -> io::Result<()> {
        let (start, flags) = (self.0.as_mut_ptr().cast(), libc::MAP_SHARED | libc::MAP_FIXED);
        // SAFETY: this value owns the range, and the kernel replaces it atomically. Readers only copy from it.
        let address = unsafe { libc::mmap(start, self.0.len(), libc::PROT_READ, flags, file.as_raw_fd(), 0) };
        if address == start { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Makes a page fault read only its own page. A failure costs only speed.
    pub fn disable_readahead(&self) {
        _ = self.0.advise(memmap2::Advice::Random);
    }

    pub fn prefetch_range(&self, range: Range<usize>) {
        prefetch_bytes(self.0.as_ptr().wrapping_add(range.start).cast(), range.len());
    }

    /// Unmaps the pages until their next read, so that the kernel reclaims them first. One call for gigabytes would hold
    /// the address-space lock, and so delay other threads' allocations.
    pub(crate) fn release_pages(&self) {
        for offset in (0..self.0.len()).step_by(UNMAP_STEP_BYTES) {
            let length = UNMAP_STEP_BYTES.min(self.0.len() - offset);
            // SAFETY: the mapping is shared and read-only, so its content stays the same. A failure costs only memory.
            let _ = unsafe { self.0.unchecked_advise_range(UncheckedAdvice::DontNeed, offset, length) };
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        self.release_pages();
    }
}
