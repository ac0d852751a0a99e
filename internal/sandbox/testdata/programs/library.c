// Runs much of the C library, and some ordinary code, on numbers that are drawn from the message. It replies with a digest.
#include <math.h>
#include <regex.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

// Debian's builtins need these, and its C library lacks them.
uintptr_t __stack_chk_guard;
void __stack_chk_fail(void) { abort(); }

static uint8_t inbox[1024];
static uint64_t state, digest;

static uint64_t draw(void) {
	state = state * 6364136223846793005u + 1442695040888963407u;
	return (state ^ state >> 29) >> (state >> 60 < 8 ? 0 : state >> 54 & 63);
}

static void mix(uint64_t n) { digest = (digest << 5 | digest >> 59) * 0x9e3779b97f4a7c15u + n; }

static void mix_float(double x) {
	uint64_t bits = 1; // the unmodified module may have any NaN
	if (!isnan(x)) memcpy(&bits, &x, sizeof bits);
	mix(bits);
}

static void integers(uint64_t a, uint64_t b) {
	int32_t c = a, d = b | 2;
	if ((int64_t)(a & 1ull << b % 64) > 0 || b % 64 >= 60) mix(1);
	mix(__builtin_clzll(a | 1) + 64 * __builtin_ctzll(b | 1ull << 63) + 4096 * __builtin_popcount((int8_t)c) + __builtin_clz(d) * __builtin_ctz(d));
	mix(a % (b | 1) ^ (int64_t)a % (int64_t)(b >> 1 | 1) ^ (d == -1 ? 0 : c % d + c / d) ^ (uint32_t)c % (uint32_t)d);
	mix(((unsigned __int128)a * b + a) / (b | 1) % (a | 1));
	mix_float((double)a - (float)b + (long double)a / (b | 1));
}

static void floats(double x, double y) {
	double (*const unary[])(double) = {sin, cos, tan, atan, exp, log, sqrt, cbrt, erf, tgamma, sinh, round, floor, rint, j0};
	double (*const binary[])(double, double) = {pow, fmod, atan2, hypot, copysign, fmin, fmax, remainder, nextafter};
	for (size_t i = 0; i < sizeof unary / sizeof *unary; i++) mix_float(unary[i](x));
	for (size_t i = 0; i < sizeof binary / sizeof *binary; i++) mix_float(binary[i](x, y));
	mix_float(fma(x, y, x < y ? sinf(x) : powf(fabsf((float)y), 0.3f)));
}

static int by_value(const void *a, const void *b) { return (*(int64_t *)a > *(int64_t *)b) - (*(int64_t *)a < *(int64_t *)b); }

static void texts(double x) {
	char text[200];
	time_t when = draw() % 4000000000u;
	int n = snprintf(text, 100, "%.17g %a %lld ", x, x, (long long)draw());
	strftime(text + n, 100, "%F %T %j %V", gmtime(&when));
	for (char *c = text; *c; c++) mix(*c);
	mix_float(strtod(text, NULL));
	regex_t pattern;
	regmatch_t match;
	if (regcomp(&pattern, "([1-4][0-9]|7+)[5-9]{1,3}", REG_EXTENDED)) abort();
	if (regexec(&pattern, text, 1, &match, 0) == 0) mix(match.rm_so * 256 + match.rm_eo);
	regfree(&pattern);
}

__attribute__((export_name("meridian1_inbox"))) uint64_t place(void) { return (uint64_t)sizeof inbox << 32 | (uintptr_t)inbox; }

__attribute__((export_name("meridian1_handle"))) uint64_t handle(uint32_t size) {
	int64_t numbers[40];
	digest = 0;
	for (uint32_t i = 0; i < size; i++) mix(inbox[i]);
	state = digest;
	for (int i = 0; i < 40; i++) {
		uint64_t a = draw(), b = draw();
		numbers[i] = a;
		integers(a, b);
		floats((double)(int64_t)a / (b | 1), (int16_t)b / 64.0);
	}
	texts((double)draw() / draw());
	qsort(numbers, 40, sizeof *numbers, by_value);
	for (int i = 0; i < 40; i++) mix(numbers[i]);
	return (uint64_t)sizeof digest << 32 | (uintptr_t)&digest;
}
