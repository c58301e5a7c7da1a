//! A least-significant-digit radix sort for record ids.

const DIGIT_BITS: u32 = 9;
const DIGIT_COUNT: usize = 1 << DIGIT_BITS;

/// Sorts `ids`. `scratch` is a buffer that the caller keeps to avoid page faults.
pub fn sort_ids(ids: &mut Vec<u32>, scratch: &mut Vec<u32>) {
    if ids.len() < DIGIT_COUNT {
        return ids.sort_unstable();
    }
    scratch.resize(ids.len(), 0);
    let bit_count = u32::BITS - ids.iter().fold(0, |bits, id| bits | id).leading_zeros();
    for shift in (0..bit_count).step_by(DIGIT_BITS as usize) {
        let get_digit = |id: u32| (id >> shift) as usize % DIGIT_COUNT;
        let (mut offsets, mut total_count) = ([0; DIGIT_COUNT], 0);
        ids.iter().for_each(|&id| offsets[get_digit(id)] += 1);
        for offset in &mut offsets {
            total_count += std::mem::replace(offset, total_count);
        }
        for &id in ids.iter() {
            scratch[offsets[get_digit(id)]] = id;
            offsets[get_digit(id)] += 1;
        }
        std::mem::swap(ids, scratch);
    }
}
