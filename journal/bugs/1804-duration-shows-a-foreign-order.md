# 1804: the duration of one submission showed whether a foreign order exists

**Fixed.** A payee knows its payer's key, so a body with a guessed reference and a forged signature reaches the signature check. It was `forbidden` in either case, but an open order also stayed a candidate, and its signature was searched a second time.
With 500 copies in one request, the median was 37 ms for an existing order and 70 ms for an absent one (measured, 15 alternating requests each, on an overloaded machine).

Forbidden units now leave the candidates. The medians are then 129 and 133 ms (measured likewise, with a less optimized build). The lookup of the order still precedes the signature check, and reads a receipt only if one exists.
