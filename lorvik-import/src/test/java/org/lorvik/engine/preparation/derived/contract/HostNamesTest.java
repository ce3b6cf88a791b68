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
        "http://[2001:DB8::192.0.2.7]:80/ [2001:db8::192.0.2.7] [2001:db8::192.0.2.7]"
      })
  void findsHostAndDomain(String id, String host, String domain) {
    assertThat(HostNames.findHost(id)).isEqualTo(host);
    assertThat(HostNames.getRegistrableDomain(host)).isEqualTo(domain);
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
    assertThat(HostNames.findHost(id)).isNull();
  }

  @Property(tries = 500, seed = "1")
  void domainIsASuffixOfItsHost(
      @ForAll @Chars({'a', 'B', '.', '-', '1', ':', '@', 'é', '。'}) String text) {
    String host = HostNames.findHost("http://" + text);
    if (host != null) {
      assertThat(host).endsWith(HostNames.getRegistrableDomain(host));
      assertThat(HostNames.getRegistrableDomain(host)).isNotEmpty();
    }
  }
}
