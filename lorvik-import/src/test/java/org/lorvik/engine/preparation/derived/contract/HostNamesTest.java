package org.lorvik.engine.preparation.derived.contract;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostNamesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "https://WWW.Example.COM/a?b=http://c.org/ www.example.com example.com",
        "http://user:secret@a@b.example.co.uk.:8080?x b.example.co.uk example.co.uk",
        "http://a.com/@b.org a.com a.com",
        "http://a.com\\@b.org a.com a.com",
        "//cdn.a.org#top cdn.a.org a.org",
        "a.b.blogspot.com a.b.blogspot.com b.blogspot.com",
        "www.a.com:80/path www.a.com a.com",
        "-a.b_.site.co.jp -a.b_.site.co.jp site.co.jp",
        "a.b.site.example a.b.site.example site.example",
        "a.b.c.ck a.b.c.ck b.c.ck",
        "a.www.ck a.www.ck www.ck",
        "co.uk co.uk co.uk",
        "http://intranet/ intranet intranet",
        "http://www.BÜCHER.de/ www.bücher.de bücher.de",
        "www.a.xn--55qx5d.cn www.a.xn--55qx5d.cn a.xn--55qx5d.cn",
        "www.a.公司.cn www.a.公司.cn a.公司.cn",
        "ftp://192.0.2.7/ 192.0.2.7 192.0.2.7",
        "192.0.2.7 192.0.2.7 192.0.2.7",
        "http://[2001:DB8::192.0.2.7]:80/ [2001:db8::c000:207] [2001:db8::c000:207]",
        "http://[::FFFF:192.0.2.7]/ [::ffff:c000:207] [::ffff:c000:207]",
        "https:////b.example/ b.example b.example",
        "HTTP:\\/w.b.example/ w.b.example b.example",
        "http://www.example。com。/ www.example.com example.com",
        "http://ｗ．Ｅxample｡com/ w.example.com example.com",
        "http://www%2Eb%C3%BCcher.de/ www.bücher.de bücher.de",
        "http://w.a%20b.com/ w.a%20b.com a%20b.com",
        "http://w.a%zz.com/ w.a%zz.com a%zz.com",
        "http://0xC0.0.2.0x1/ 192.0.2.1 192.0.2.1",
        "http://0300.0.513/ 192.0.2.1 192.0.2.1",
        "http://3221225985/ 192.0.2.1 192.0.2.1",
        "http://1.2.3.256/ 1.2.3.256 1.2.3.256",
        "http://a.www.shop-.kobe.jp/ a.www.shop-.kobe.jp www.shop-.kobe.jp"
      })
  void findsHostAndDomain(String id, String host, String domain) {
    assertThat(HostNames.findHost(id, false)).isEqualTo(host);
    assertThat(HostNames.getRegistrableDomain(host, false)).isEqualTo(domain);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "alice",
        "42",
        "3.14",
        "a@b.com",
        "mailto:a@b.com",
        "javascript:void(0)",
        "/a.html",
        "../a.html",
        "file:///a",
        "http://",
        "http://./",
        "http://a b/",
        "http://a.com:x/",
        "com,example)/",
        "a..b"
      })
  void refusesOtherIds(String id) {
    assertThat(HostNames.findHost(id, false)).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "com.example.www, 1",
    "com.example.blog, 1",
    "uk.co.example.www, 1",
    "com.example, 0",
    "app.db.internal, 0",
    "de.example.info, 0",
    "www.example.com, -1",
    "de.example.com, -1",
    "//com.example.www, 1",
    "https://edu.gov.ru/news, 0",
    "https://app.acme.intranet/, 0",
    "https://net.acme.intranet/, 0",
    "https://hr.acme.office1/, 0",
    "http://de.example.www/, 1",
    "http://com.example.mail/, 1",
    "https://www.example.com/com.example.www, -1"
  })
  void ratesReversedNotation(String id, int expectedVote) {
    assertThat(HostNames.rateReversal(id)).isEqualTo(expectedVote);
  }

  @Property(tries = 5000, seed = "1")
  void domainIsASuffixOfItsHost(
      @ForAll @Chars({'a', 'B', '.', '-', '1', ':', '@', 'é', '。', '%', '0', 'x', '[', ']'})
          String text) {
    String host = HostNames.findHost("http://" + text, false);
    if (host != null) {
      assertThat(host).endsWith(HostNames.getRegistrableDomain(host, false));
      assertThat(HostNames.getRegistrableDomain(host, false)).isNotEmpty();
    }
  }
}
